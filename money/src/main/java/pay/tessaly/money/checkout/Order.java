package pay.tessaly.money.checkout;

import java.util.List;
import java.util.Set;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.ledger.Split;

/** What a client asks for in a checkout, with defaults filled in. */
public record Order(
        String shopper, String currency, String paymentMethod, int timeoutS, boolean manualCapture, List<Leg> legs)
        implements Encodable {
    public static final int MAX_LEGS = 50;
    public static final int DEFAULT_TIMEOUT_S = 900;

    public record Leg(String seller, Split split) {}

    public long total() {
        long total = 0;
        for (Leg leg : legs) {
            total += leg.split.amount();
        }
        return total;
    }

    /** The position of this seller's leg, or -1. */
    public int legOf(String seller) {
        int leg = legs.size() - 1;
        while (leg >= 0 && !legs.get(leg).seller.equals(seller)) {
            leg--;
        }
        return leg;
    }

    /** Equal but for the order of the legs. */
    boolean meansSameAs(Order other) {
        return equals(new Order(
                        other.shopper, other.currency, other.paymentMethod, other.timeoutS, other.manualCapture, legs))
                && Set.copyOf(legs).equals(Set.copyOf(other.legs));
    }

    @Override
    public void write(Encoder out) {
        out.text(shopper).text(currency).text(paymentMethod).number(timeoutS).flag(manualCapture);
        out.list(legs, (leg, to) -> leg.split.write(to.text(leg.seller)));
    }

    public static Order read(Decoder in) {
        return new Order(
                in.text(),
                in.text(),
                in.text(),
                in.count(),
                in.flag(),
                in.list(from -> new Leg(from.text(), Split.read(from))));
    }
}

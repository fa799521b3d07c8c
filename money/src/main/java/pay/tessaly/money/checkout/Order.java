package pay.tessaly.money.checkout;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Split;

/**
 * What a client asks for in a checkout, with defaults filled in. It keeps its binary form and decodes its texts on demand,
 * since most steps of a saga only carry them along.
 */
public final class Order implements Encodable {
    public static final int MAX_LEGS = 50;
    public static final int DEFAULT_TIMEOUT_S = 900;

    public record Leg(String seller, Split split) {}

    private record Details(String shopper, String currency, String paymentMethod, List<Leg> legs) {}

    private final byte[] bytes;
    private final int timeoutS;
    private final boolean manualCapture;
    private final int legCount;
    private @Nullable Details details;

    public Order(
            String shopper,
            String currency,
            String paymentMethod,
            int timeoutS,
            boolean manualCapture,
            List<Leg> legs) {
        this(
                new Encoder()
                        .text(shopper)
                        .text(currency)
                        .text(paymentMethod)
                        .number(timeoutS)
                        .flag(manualCapture)
                        .list(legs, (leg, to) -> leg.split.write(to.text(leg.seller)))
                        .toBytes(),
                timeoutS,
                manualCapture,
                legs.size());
    }

    private Order(byte[] bytes, int timeoutS, boolean manualCapture, int legCount) {
        this.bytes = bytes;
        this.timeoutS = timeoutS;
        this.manualCapture = manualCapture;
        this.legCount = legCount;
    }

    /** Passes over all that {@link #details} will read, so that nothing can fail later, and makes no text. */
    public static Order read(Decoder in) {
        Decoder start = in.fork();
        int timeoutS = in.skipText().skipText().skipText().count();
        boolean manualCapture = in.flag();
        int legCount = in.count();
        for (int leg = 0; leg < legCount; leg++) {
            Split.skip(in.skipText());
        }
        return new Order(start.take(start.remaining() - in.remaining()).rest(), timeoutS, manualCapture, legCount);
    }

    private Details details() {
        if (details == null) {
            Decoder in = new Decoder(bytes);
            details = new Details(in.text(), in.text(), in.text(), readLegs(in));
        }
        return details;
    }

    private static List<Leg> readLegs(Decoder atTimeout) {
        atTimeout.count();
        atTimeout.flag();
        return atTimeout.list(from -> new Leg(from.text(), Split.read(from)));
    }

    @Override
    public void write(Encoder out) {
        out.raw(bytes, 0, bytes.length);
    }

    public String shopper() {
        return details().shopper;
    }

    public String currency() {
        return details().currency;
    }

    public String paymentMethod() {
        return details().paymentMethod;
    }

    public int timeoutS() {
        return timeoutS;
    }

    public boolean manualCapture() {
        return manualCapture;
    }

    public List<Leg> legs() {
        return details().legs;
    }

    public int legCount() {
        return legCount;
    }

    public long total() {
        long total = 0;
        for (Leg leg : legs()) {
            total += leg.split.amount();
        }
        return total;
    }

    /** The position of this seller's leg, or -1. An authorization's or a void's seller is empty, and decodes no leg. */
    public int legOf(String seller) {
        int leg = seller.isEmpty() ? -1 : legCount - 1;
        while (leg >= 0 && !legs().get(leg).seller.equals(seller)) {
            leg--;
        }
        return leg;
    }

    /** Equal but for the order of the legs. */
    boolean meansSameAs(Order other) {
        return shopper().equals(other.shopper())
                && currency().equals(other.currency())
                && paymentMethod().equals(other.paymentMethod())
                && timeoutS == other.timeoutS
                && manualCapture == other.manualCapture
                && Set.copyOf(legs()).equals(Set.copyOf(other.legs()));
    }
}

package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;

/**
 * The record of a leg that ended alone, with its checkout as it was then. It is the leg's event, and reconciliation
 * matches the leg's capture with it, since the checkout's own record may come days later.
 */
public record EndedLeg(Checkout checkout, int leg) implements Encodable {
    /** No id contains it. */
    private static final char SEPARATOR = '#';

    public static String key(String checkout, String seller) {
        return checkout + SEPARATOR + seller + SEPARATOR + "end";
    }

    public String seller() {
        return checkout.order().legs().get(leg).seller();
    }

    public PerLeg.State state() {
        return requireNonNull(checkout.perLeg()).state(leg);
    }

    @Override
    public void write(Encoder out) {
        checkout.write(out.number(leg));
    }

    public static EndedLeg read(String key, Decoder in) {
        int idEnd = key.indexOf(SEPARATOR);
        if (idEnd < 0) {
            throw new MalformedException("expected the key of an ended leg, found " + key);
        }
        int leg = in.count();
        Checkout checkout = Checkout.read(key.substring(0, idEnd), in);
        if (checkout.perLeg() == null || leg >= checkout.order().legs().size()) {
            throw new MalformedException("the checkout of " + key + " has no leg " + leg + " that can end alone");
        }
        return new EndedLeg(checkout, leg);
    }
}

package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A sale in the {@link Outbox}, which the ledger may or may not have posted. */
public record OwedSale(String seller, int stream, long number) implements Encodable {
    public static boolean mayExistFor(Checkout checkout) {
        PerLeg legs = checkout.perLeg();
        return legs == null ? checkout.phase() == Checkout.Phase.POSTING : legs.count(PerLeg.State.POSTING) > 0;
    }

    @Override
    public void write(Encoder out) {
        out.text(seller).number(stream).number(number);
    }

    public static OwedSale read(Decoder in) {
        return new OwedSale(in.text(), in.count(), in.number());
    }
}

package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** What one leg bears of a late fact about a capture that several share. */
public record LegShare(String seller, long amount) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.text(seller).number(amount);
    }

    public static LegShare read(Decoder in) {
        return new LegShare(in.text(), in.number());
    }
}

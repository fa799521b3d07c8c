package pay.tessaly.money.ledger;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * The account at the provider to which a seller's payouts go.
 *
 * @param version counts from 1, and rises with each change
 */
public record Destination(String account, long version, String keyName, long setAtMs) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.text(account).number(version).text(keyName).number(setAtMs);
    }

    public static Destination read(Decoder in) {
        return new Destination(in.text(), in.number(), in.text(), in.number());
    }
}

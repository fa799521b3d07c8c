package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Held tax that was passed to the tax authority, or a request to pass on more than was held.
 *
 * @param position of its entry on the home shard, or {@link #REFUSED}
 */
public record Remittance(String id, String currency, long amount, String keyName, long createdAtMs, long position)
        implements Encodable {
    public static final long REFUSED = 0;

    @Override
    public void write(Encoder out) {
        out.text(id)
                .text(currency)
                .number(amount)
                .text(keyName)
                .number(createdAtMs)
                .number(position);
    }

    public static Remittance read(Decoder in) {
        return new Remittance(in.text(), in.text(), in.number(), in.text(), in.number(), in.number());
    }
}

package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Stops new payouts until it is released. Each hold has an id and is released for good, so a command that arrives late
 * can neither lift a newer hold nor bring back an old one.
 */
public record Hold(String seller, String id, String reason, String keyName, long createdAtMs, boolean released)
        implements Encodable {
    public static final String ALL_SELLERS = "";

    Hold release() {
        return new Hold(seller, id, reason, keyName, createdAtMs, true);
    }

    @Override
    public void write(Encoder out) {
        out.text(seller).text(id).text(reason).text(keyName).number(createdAtMs).flag(released);
    }

    public static Hold read(Decoder in) {
        return new Hold(in.text(), in.text(), in.text(), in.text(), in.number(), in.flag());
    }
}

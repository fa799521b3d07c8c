package pay.tessaly.money.checkout;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A hold that its checkout never used, or what undid it. It is stored only so that a search finds it. Since V0_6. */
public record SpareOperation(String checkout, String operation) implements Encodable {
    /** An operation's id may be too long for a key. */
    String key() {
        return checkout + "#?spare:" + UUID.nameUUIDFromBytes(operation.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void write(Encoder out) {
        out.text(checkout).text(operation);
    }

    public static SpareOperation read(Decoder in) {
        return new SpareOperation(in.text(), in.text());
    }
}

package pay.tessaly.money.ledger;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * An entry as the journal holds it.
 */
public record PostedEntry(long postedAtMs, Entry entry) implements Encodable {
    @Override
    public void write(Encoder out) {
        entry.write(out.number(postedAtMs));
    }

    public static PostedEntry read(Decoder in) {
        return new PostedEntry(in.number(), Entry.read(in));
    }
}

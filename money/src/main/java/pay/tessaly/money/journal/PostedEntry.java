package pay.tessaly.money.journal;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * An entry as the journal holds it.
 *
 * @param backBytes how far before it the same seller's last entry in this currency is, or 0 if there is none
 */
public record PostedEntry(long postedAtMs, long backBytes, Entry entry) implements Encodable {
    @Override
    public void write(Encoder out) {
        entry.write(out.number(postedAtMs).number(backBytes));
    }

    PostedEntry of(String checkout, String seller) {
        return new PostedEntry(postedAtMs, backBytes, entry.of(checkout, seller));
    }

    /** The time of an entry in its binary form. */
    public static long timeIn(byte[] posted) {
        return new Decoder(posted).number();
    }

    public static PostedEntry read(Decoder in) {
        return new PostedEntry(in.number(), in.number(), Entry.read(in));
    }
}

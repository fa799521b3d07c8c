package pay.tessaly.engine.query;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** The head of a shard's chain, in hex, after so many entries. Kept elsewhere, it proves later that those are unchanged. */
public record Head(long entries, String hash) implements Encodable {
    public static final Head NONE = new Head(0, "");

    @Override
    public void write(Encoder out) {
        out.number(entries).text(hash);
    }

    public static Head read(Decoder in) {
        return new Head(in.number(), in.text());
    }
}

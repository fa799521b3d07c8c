package pay.tessaly.cluster.store;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * An {@link Outline}'s file, on its way to a peer.
 *
 * @param isEvicted whether the sender has read its segment back from two stores. Otherwise the peer must get the segment too
 */
public record OutlineCopy(boolean isEvicted, byte[] file) implements Encodable {
    /** Releases before 0.8 send none with a stamp. */
    public boolean isStamped() {
        return Outline.isStamped(file);
    }

    public OutlineCopy stamped(LogPosition asOf) {
        return new OutlineCopy(isEvicted, Outline.stamped(file, asOf));
    }

    @Override
    public void write(Encoder out) {
        out.flag(isEvicted).bytes(file);
    }

    public static OutlineCopy read(Decoder in) {
        return new OutlineCopy(in.flag(), in.bytes());
    }
}

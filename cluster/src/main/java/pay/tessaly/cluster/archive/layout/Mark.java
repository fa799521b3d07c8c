package pay.tessaly.cluster.archive.layout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;

/**
 * An object that counts by being there: {@link Names#opened}, or {@link Names#sealed}. Neither is ever deleted.
 *
 * @param atMs the time of day at which it was made, which is only for showing
 * @param by the id of the cluster that it was made for. For a seal that is the successor
 */
public record Mark(long atMs, long by) implements Encodable {
    /** A node counts an upload, or writes to the gateway, only this long after the start of a look that found no seal. */
    public static final long LEASE_MS = 10_000;

    /** This long after a seal was stored, the archive has all that the cluster will ever rely on. The rest is slack. */
    public static final long LEASE_OVER_EVERYWHERE_MS = LEASE_MS + 5000;

    @Override
    public void write(Encoder out) {
        FeatureLevel.V0_5.writeMark(out).number(atMs).number(by);
    }

    public static Mark read(Decoder in) {
        FeatureLevel.readMark(in);
        return new Mark(in.number(), in.number());
    }
}

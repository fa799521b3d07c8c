package pay.tessaly.cluster.archive.upload;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.archive.layout.Base;

/**
 * Where the archive has one entry of a shard.
 *
 * @param stint names the leader's stretch in which the shard's ids stay the same
 * @param chainStart the entry from which that leader's log has no gap
 * @param base the last before the entry
 */
public record Bookmark(int epoch, long stint, long chainStart, Base.Name base, long entry) implements Encodable {
    /** Whether a replay from this one's base gets to the other's entry, with no split on the way. */
    public boolean leadsTo(Bookmark later) {
        return epoch == later.epoch && stint == later.stint && chainStart == later.chainStart;
    }

    @Override
    public void write(Encoder out) {
        base.write(out.number(epoch).number(stint).number(chainStart));
        out.number(entry);
    }

    public static Bookmark read(Decoder in) {
        return new Bookmark(in.count(), in.number(), in.number(), Base.Name.read(in), in.number());
    }
}

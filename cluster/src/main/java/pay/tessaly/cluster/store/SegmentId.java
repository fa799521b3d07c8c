package pay.tessaly.cluster.store;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Says which {@linkplain SegmentFile sealed segment} is meant. Two segments with the same id have the same records, whichever replica,
 * backup or cluster holds them.
 *
 * @param from with {@code to}, the positions of its first record and of the record after its last
 * @param digest a hash of its position and its uncompressed records
 */
public record SegmentId(long from, long to, long digest) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.number(from).number(to).fixed64(digest);
    }

    public static SegmentId read(Decoder in) {
        return new SegmentId(in.number(), in.number(), in.fixed64());
    }

    /** Every checksum in its file has this salt, so no part of another segment's file passes for a part of this one. */
    int salt() {
        return Frames.salt(digest, to);
    }
}

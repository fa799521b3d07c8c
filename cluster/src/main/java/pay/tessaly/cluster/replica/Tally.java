package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.OptionalLong;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.store.RecordSums;

/**
 * What a replica tells its peers of its history each second, from V0_8 on. It costs no read and no catching up, and decides nothing:
 * a peer that it contradicts starts a {@link Comparison}.
 *
 * @param extent its history was at least so long by that entry. A follower may have yet to write the rest
 * @param sums of the records since its last tally
 * @param differsAt where the sender has found the receiver's history to part from its own, or 0
 */
record Tally(Extent extent, List<RecordSums.Sum> sums, long differsAt) implements Encodable {
    /**
     * The position from which the receiver has reason to compare.
     *
     * @param index the entry that it has applied, or 0 if its history may lack some of that entry's records
     */
    OptionalLong doubt(long index, RecordSums own) {
        for (RecordSums.Sum sum : sums) {
            if (own.contradicts(sum)) {
                return OptionalLong.of(sum.from());
            }
        }
        if (index != 0 && new Extent(index, own.end()).fallsShortOf(extent)) {
            return OptionalLong.of(own.end());
        }
        return differsAt == 0 ? OptionalLong.empty() : OptionalLong.of(differsAt);
    }

    @Override
    public void write(Encoder out) {
        out.number(extent.index()).number(extent.end()).number(differsAt).list(sums, RecordSums.Sum::write);
    }

    static Tally read(Decoder in) {
        Extent extent = new Extent(in.number(), in.number());
        long differsAt = in.number();
        return new Tally(extent, in.list(RecordSums.Sum::read), differsAt);
    }
}

package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Sums of the checksums of a history's newest records, by which replicas compare them without reading any. It keeps the running
 * sum at each multiple of a grain, so the difference of two is the same on every replica, whenever each began to count.
 */
public final class RecordSums {
    static final int GRAIN_BYTES = 4 << 10;

    /** That is 16 MiB of history, or some seconds of the busiest shard's. */
    static final int KEPT_GRAINS = 4 << 10;

    /** Of the records that start at or after one position, and before another. */
    public record Sum(long from, long to, int value) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(from).number(to).fixed32(value);
        }

        public static Sum read(Decoder in) {
            return new Sum(in.number(), in.number(), in.fixed32());
        }
    }

    private final int[] atGrain = new int[KEPT_GRAINS];
    private final long firstGrain;
    private long nextGrain;
    private long end;
    private int running;

    RecordSums(long end) {
        this.end = end;
        firstGrain = end / GRAIN_BYTES + 1;
        nextGrain = firstGrain;
    }

    /** @param next where the record ends */
    void add(int checksum, long next) {
        running += (int) HashCommon.mix(next << Integer.SIZE ^ checksum);
        end = next;
        for (; nextGrain * GRAIN_BYTES <= next; nextGrain++) {
            atGrain[(int) (nextGrain % KEPT_GRAINS)] = running;
        }
    }

    public long end() {
        return end;
    }

    /** What it knows from about a position on. The part after the last grain comes apart, as only a peer with the same end can check it. */
    public List<Sum> since(long position) {
        long from = Math.max(position / GRAIN_BYTES, oldestGrain()) * GRAIN_BYTES;
        List<Sum> sums = new ArrayList<>();
        for (long to : new long[] {(nextGrain - 1) * GRAIN_BYTES, end}) {
            if (from < to) {
                sums.add(new Sum(from, to, before(to) - before(from)));
                from = to;
            }
        }
        return sums;
    }

    /** False too if it can't tell. */
    public boolean contradicts(Sum sum) {
        return knows(sum.from) && knows(sum.to) && before(sum.to) - before(sum.from) != sum.value;
    }

    private long oldestGrain() {
        return Math.max(firstGrain, nextGrain - KEPT_GRAINS);
    }

    private boolean knows(long position) {
        return position == end
                || (position % GRAIN_BYTES == 0 && position / GRAIN_BYTES >= oldestGrain() && position < end);
    }

    private int before(long position) {
        return position == end ? running : atGrain[(int) (position / GRAIN_BYTES % KEPT_GRAINS)];
    }
}

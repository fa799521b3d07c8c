package pay.tessaly.api;

import java.util.Arrays;
import pay.tessaly.base.HashSlice;

/**
 * The ids that a node has lately let in, as short fingerprints. It may name one that it never had, so it only tells where to look.
 * Each bucket keeps its last four, and their number follows the busiest half minute. So it has nearly all ids of the last half minute,
 * up to 200,000. Any thread may use it.
 */
final class RecentIds {
    private static final int FIRST_BUCKETS = 256;

    /** They take 4 MiB. */
    private static final int MOST_BUCKETS = 1 << 19;

    private static final long KEEP_MS = 30_000;
    private static final int PRINT_BITS = 16;
    private static final long PRINT_MASK = (1L << PRINT_BITS) - 1;

    private long[] buckets = new long[FIRST_BUCKETS];
    private long added;
    private long countEndsMs = Long.MIN_VALUE;

    synchronized void add(String id, long nowMs) {
        if (nowMs >= countEndsMs) {
            countEndsMs = nowMs + KEEP_MS;
            added = 0;
        }
        if (++added > buckets.length / 4 && buckets.length < MOST_BUCKETS) {
            grow();
        }
        long hash = HashSlice.hash(id);
        if (!holds(hash)) {
            buckets[placeOf(hash)] = buckets[placeOf(hash)] << PRINT_BITS | printOf(hash);
        }
    }

    synchronized boolean mayHave(String id) {
        return holds(HashSlice.hash(id));
    }

    /** A fingerprint doesn't say which half its id now belongs to, so it is kept in both. */
    private void grow() {
        int half = buckets.length;
        buckets = Arrays.copyOf(buckets, 2 * half);
        System.arraycopy(buckets, 0, buckets, half, half);
    }

    private boolean holds(long hash) {
        for (long prints = buckets[placeOf(hash)]; prints != 0; prints >>>= PRINT_BITS) {
            if ((prints & PRINT_MASK) == printOf(hash)) {
                return true;
            }
        }
        return false;
    }

    private int placeOf(long hash) {
        return (int) (hash >>> PRINT_BITS) & (buckets.length - 1);
    }

    /** Zero marks an empty place. */
    private static long printOf(long hash) {
        return Math.max(1, hash & PRINT_MASK);
    }
}

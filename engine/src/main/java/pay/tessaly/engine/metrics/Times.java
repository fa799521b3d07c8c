package pay.tessaly.engine.metrics;

import java.util.Arrays;
import java.util.List;

/** A histogram of durations, in a plain array that can be summed: a count for each bucket, then the total time. */
public final class Times {
    /** Each bucket's upper bound. One more bucket holds all longer times. */
    public static final List<Long> BOUNDS_MS =
            List.of(1L, 2L, 4L, 8L, 16L, 32L, 64L, 128L, 256L, 512L, 1024L, 2048L, 4096L, 8192L);

    static final int BUCKETS = BOUNDS_MS.size() + 1;

    final long[] cells = new long[BUCKETS + 1];

    /** An estimate, which takes the times in a bucket to be spread evenly. It never passes the last bound. */
    public static long quantileMs(long[] cells, double share) {
        double left = share * Arrays.stream(cells, 0, BUCKETS).sum();
        for (int bucket = 0; bucket < BOUNDS_MS.size(); bucket++) {
            if (left <= cells[bucket] && cells[bucket] > 0) {
                long fromMs = bucket == 0 ? 0 : BOUNDS_MS.get(bucket - 1);
                return fromMs + (long) Math.ceil((BOUNDS_MS.get(bucket) - fromMs) * left / cells[bucket]);
            }
            left -= (double) cells[bucket];
        }
        return BOUNDS_MS.getLast();
    }

    void add(long durationMs) {
        int bucket = Long.SIZE - Long.numberOfLeadingZeros(Math.max(durationMs, 1) - 1);
        cells[Math.min(bucket, BUCKETS - 1)]++;
        cells[BUCKETS] += durationMs;
    }
}

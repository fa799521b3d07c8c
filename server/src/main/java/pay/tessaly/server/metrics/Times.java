package pay.tessaly.server.metrics;

import java.util.List;

/** A histogram of durations, in a plain array that can be summed: a count for each bucket, then the total time. */
public final class Times {
    /** Each bucket's upper bound. One more bucket holds all longer times. */
    public static final List<Long> BOUNDS_MS =
            List.of(1L, 2L, 4L, 8L, 16L, 32L, 64L, 128L, 256L, 512L, 1024L, 2048L, 4096L, 8192L);

    static final int BUCKETS = BOUNDS_MS.size() + 1;

    final long[] cells = new long[BUCKETS + 1];

    void add(long durationMs) {
        int bucket = Long.SIZE - Long.numberOfLeadingZeros(Math.max(durationMs, 1) - 1);
        cells[Math.min(bucket, BUCKETS - 1)]++;
        cells[BUCKETS] += durationMs;
    }
}

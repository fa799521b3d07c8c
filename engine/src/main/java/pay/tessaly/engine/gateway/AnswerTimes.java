package pay.tessaly.engine.gateway;

import java.util.Arrays;

/** How long the first copies of one kind of call have taken in the last 10 to 20 s, and how many got no answer at all. */
final class AnswerTimes {
    private static final long GENERATION_MS = 10_000;
    private static final int BUCKET_MS = 500;
    private static final int BUCKETS = (int) (CallTimeouts.LONGEST_MS / BUCKET_MS);
    private static final double TAIL = 0.01;

    /** Among fewer, one request that was held up would pass for the tail. */
    private static final int LEAST_ANSWERS = 100;

    private int[] current = new int[BUCKETS + 1];
    private int[] previous = new int[BUCKETS + 1];
    private long generation;

    void answered(long tookMs, long nowMs) {
        age(nowMs);
        current[(int) Math.min(BUCKETS - 1, tookMs / BUCKET_MS)]++;
    }

    void lost(long nowMs) {
        age(nowMs);
        current[BUCKETS]++;
    }

    private void age(long nowMs) {
        long passed = Math.floorDiv(nowMs, GENERATION_MS) - generation;
        if (passed != 0) {
            int[] recycled = previous;
            previous = current;
            current = recycled;
            Arrays.fill(current, 0);
            if (passed > 1) {
                Arrays.fill(previous, 0);
            }
            generation += passed;
        }
    }

    /**
     * The time beyond which one answer in a hundred comes, or 0 if too few have. As many more are left out as requests were lost, since
     * by then a request is more likely lost than slow, and waiting for it would only prolong a brownout.
     */
    long tailMs(long nowMs) {
        age(nowMs);
        long answers = 0;
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            answers += countIn(bucket);
        }
        double left = TAIL * (double) answers + countIn(BUCKETS);
        for (int bucket = BUCKETS - 1; bucket >= 0 && answers >= LEAST_ANSWERS; bucket--) {
            left -= countIn(bucket);
            if (left < 0) {
                return (bucket + 1L) * BUCKET_MS;
            }
        }
        return 0;
    }

    private int countIn(int bucket) {
        return current[bucket] + previous[bucket];
    }
}

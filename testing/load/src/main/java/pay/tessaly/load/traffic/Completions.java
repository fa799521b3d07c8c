package pay.tessaly.load.traffic;

import java.util.random.RandomGenerator;

/** The checkouts that a worker last saw completed, in the order seen: what balance reads, payouts and refunds pick from. */
final class Completions {
    static final int NONE = -1;

    /** Thirty seconds at 17,000 a second a worker. Beyond that, the oldest are forgotten early. */
    private static final int CAPACITY = 1 << 19;

    private final int[] checkouts = new int[CAPACITY];
    private final long[] seenUs = new long[CAPACITY];
    private long added;

    void add(int checkout, long nowUs) {
        int slot = (int) (added++ % CAPACITY);
        checkouts[slot] = checkout;
        seenUs[slot] = nowUs;
    }

    /** One seen completed from {@code fromUs} to {@code toUs}, or {@link #NONE}. */
    int pick(RandomGenerator random, long fromUs, long toUs) {
        long first = firstAfter(fromUs);
        long end = firstAfter(toUs);
        return first == end ? NONE : checkouts[(int) (random.nextLong(first, end) % CAPACITY)];
    }

    private long firstAfter(long timeUs) {
        long low = Math.max(0, added - CAPACITY);
        long high = added;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (seenUs[(int) (middle % CAPACITY)] > timeUs) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}

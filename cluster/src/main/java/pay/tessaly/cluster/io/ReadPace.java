package pay.tessaly.cluster.io;

import java.util.concurrent.TimeUnit;

/**
 * How often a front reactor reads its sockets while its shard reactor can't keep up. Much of what a read costs is the same however much it
 * brings. A full reactor gathers work by itself, but a front has time to spare, and would spend the CPU that the rest of its node lacks.
 * What it read sooner would mostly wait at the shard reactor. Times are on the {@link System#nanoTime} clock.
 */
final class ReadPace {
    /** With a tick of 3 ms, every fourth reads. A longer wait would save little more. */
    static final long LONGEST_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long RESTING = Long.MIN_VALUE;

    private volatile long busySinceNs = RESTING;

    /** On the shard reactor, when it has nothing to do. */
    void onRest() {
        busySinceNs = RESTING;
    }

    /** On the shard reactor. */
    void onWake(long nowNs) {
        busySinceNs = nowNs;
    }

    /** The wait is half of the time since the shard reactor last rested, so one that is only busy now and then delays nothing. */
    boolean isDue(long lastReadNs, long nowNs) {
        long sinceNs = busySinceNs;
        return sinceNs == RESTING || nowNs - lastReadNs >= Math.min(LONGEST_WAIT_NS, (nowNs - sinceNs) / 2);
    }
}

package pay.tessaly.cluster.io;

import java.util.concurrent.TimeUnit;

/**
 * Has a front reactor read its sockets only once for each tick of its shard reactor. A full reactor misses ticks, and so gathers work by
 * itself. Its front has time to spare, and would spend the CPU that the node lacks on reads whose requests and answers then only wait.
 * Times are on the {@link System#nanoTime} clock.
 */
final class ReadPace {
    /** With a tick of 3 ms, every fourth reads in any case. Clients of other nodes' shards wait too. */
    private static final long LONGEST_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A shard reactor that has had no tick for so long has gone quiet. */
    private static final long QUIET_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private volatile long shardTickNs;

    ReadPace(long nowNs) {
        shardTickNs = nowNs - QUIET_NS;
    }

    void onShardTick(long nowNs) {
        shardTickNs = nowNs;
    }

    boolean isDue(long lastReadNs, long nowNs) {
        long tickNs = shardTickNs;
        return tickNs - lastReadNs > 0 || nowNs - lastReadNs >= LONGEST_WAIT_NS || nowNs - tickNs >= QUIET_NS;
    }
}

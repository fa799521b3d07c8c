package pay.tessaly.server.api;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Turns away the checkouts that the cluster has no time for, before their bodies are read. While saving is slow, a node
 * lets only so many wait for each shard. The slower they are saved, the fewer get in, so the intake settles at what the
 * cluster can do, however much is offered. All of a node's lanes share it.
 */
final class Door {
    /** What a lane gets through in about 150 ms. */
    private static final int WAITING_PER_LANE = 500;

    private static final int MIN_WAITING_PER_SHARD = 32;

    /** A burst that is saved within this is no overload, whatever its size. */
    private static final long SLOW_MS = 100;

    private static final long WARY_MS = 2000;

    private final int lanes;
    private final Map<Integer, AtomicInteger> waitingByShard = new ConcurrentHashMap<>();
    private volatile long waryUntilMs = Long.MIN_VALUE;

    Door(int lanes) {
        this.lanes = lanes;
    }

    /** @param shards how many there are of its kind */
    boolean isShut(int shard, int shards, long nowMs) {
        return nowMs < waryUntilMs
                && waiting(shard).get() >= Math.max(MIN_WAITING_PER_SHARD, WAITING_PER_LANE * lanes / shards);
    }

    void entered(int shard) {
        waiting(shard).incrementAndGet();
    }

    void left(int shard, long enteredMs, long nowMs) {
        waiting(shard).decrementAndGet();
        if (nowMs - enteredMs > SLOW_MS) {
            waryUntilMs = nowMs + WARY_MS;
        }
    }

    private AtomicInteger waiting(int shard) {
        return waitingByShard.computeIfAbsent(shard, _ -> new AtomicInteger());
    }
}

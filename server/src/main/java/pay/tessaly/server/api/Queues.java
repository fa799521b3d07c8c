package pay.tessaly.server.api;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the new checkouts that wait for each shard, over all of a node's lanes, and notices when one is slow. */
final class Queues {
    /** What a lane gets through in about 80 ms. */
    private static final int WAITING_PER_LANE = 250;

    private static final int MIN_WAITING_PER_SHARD = 32;

    /** A burst that is saved within this is no overload, whatever its size. */
    private static final long SLOW_MS = 100;

    /** With many shards, overload shows in this before any one queue is full. */
    private static final long VERY_SLOW_MS = 400;

    static final long LATELY_MS = 5000;

    private final int lanes;
    private final Map<Integer, AtomicInteger> waitingByShard = new ConcurrentHashMap<>();
    private volatile long slowUntilMs = Long.MIN_VALUE;
    private volatile long verySlowUntilMs = Long.MIN_VALUE;

    Queues(int lanes) {
        this.lanes = lanes;
    }

    boolean wereSlowLately(long nowMs) {
        return nowMs < slowUntilMs;
    }

    boolean wereVerySlowLately(long nowMs) {
        return nowMs < verySlowUntilMs;
    }

    /** Each shard has its own room, so that one without a leader can't take the others'. */
    boolean isFull(int shard, int shards) {
        return waiting(shard).get() >= Math.max(MIN_WAITING_PER_SHARD, WAITING_PER_LANE * lanes / shards);
    }

    void entered(int shard) {
        waiting(shard).incrementAndGet();
    }

    void left(int shard, long enteredMs, long nowMs) {
        waiting(shard).decrementAndGet();
        if (nowMs - enteredMs > SLOW_MS) {
            slowUntilMs = nowMs + LATELY_MS;
        }
        if (nowMs - enteredMs > VERY_SLOW_MS) {
            verySlowUntilMs = nowMs + LATELY_MS;
        }
    }

    private AtomicInteger waiting(int shard) {
        return waitingByShard.computeIfAbsent(shard, _ -> new AtomicInteger());
    }
}

package pay.tessaly.engine.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Notices that clients send a node the work of the shards that it leads, and divides the node's pace among its queues accordingly.
 *
 * <p>A queue sizes itself by its own past. When clients turn to the owners, or a leader moves, one queue gets many times its
 * former work at once, though no shard has more to do. Without the pace that the other queues give up, it would take that
 * for overload, and refuse work for half a minute.
 */
final class OwnerRouting {
    /** Shorter than the time that a small queue takes to fill. */
    private static final long WINDOW_MS = 100;

    /** Clients that call any node give the led shards an even share. Chance doesn't exceed that by both of these. */
    private static final double MIN_RATIO = 1.5;

    private static final double MIN_SURPLUS = 24;

    /** Clients may also turn away from the owners, and the other queues then need this long to learn their own pace. */
    private static final long MEMORY_MS = 10_000;

    /** A shard that has had no work as a led one for so long no longer counts as that. */
    private static final long LED_MS = 1000;

    private final DecayingRate all = new DecayingRate(WINDOW_MS);
    private final DecayingRate toLed = new DecayingRate(WINDOW_MS);
    private final Map<Integer, Long> lastLedMs = new HashMap<>();
    private long updatedMs;
    private long routedUntilMs = Long.MIN_VALUE;

    OwnerRouting(long nowMs) {
        updatedMs = nowMs;
    }

    /** Counts new work for one of so many shards. Returns whether clients have lately gone to the owners. */
    boolean count(int shard, boolean isLed, int shards, long nowMs) {
        if (nowMs > updatedMs) {
            all.pass(nowMs - updatedMs);
            toLed.pass(nowMs - updatedMs);
            updatedMs = nowMs;
            lastLedMs.values().removeIf(ledMs -> nowMs - ledMs > LED_MS);
        }
        all.add(1);
        if (isLed) {
            toLed.add(1);
            lastLedMs.put(shard, nowMs);
            if (toLed.count() > MIN_RATIO * all.count() * ledShards() / shards + MIN_SURPLUS) {
                routedUntilMs = nowMs + MEMORY_MS;
            }
        }
        return nowMs < routedUntilMs;
    }

    int ledShards() {
        return lastLedMs.size();
    }

    /** The part of the node's work that each shard which it leads gets now. */
    double shareOfALedShard() {
        return toLed.count() / all.count() / ledShards();
    }
}

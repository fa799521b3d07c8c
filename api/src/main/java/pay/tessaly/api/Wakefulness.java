package pay.tessaly.api;

import pay.tessaly.cluster.host.Loop;

/**
 * Notices that a reactor has stood still, as in a frozen process or a paused machine. The requests in its sockets are
 * then old: their callers have gone to another node, and may since have been refused, or have asked for the opposite.
 */
final class Wakefulness {
    private static final long TICK_MS = 250;

    /** Under the five seconds that a client gives a silent node. */
    private static final long STOOD_STILL_MS = 3000;

    /** Counted in ticks and not in time, so that a second stall doesn't use up the time for reading the sockets. */
    private static final int WAKING_TICKS = 4;

    private final Loop loop;
    private long awakeMs;
    private int ticksLeft;

    Wakefulness(Loop loop) {
        this.loop = loop;
        awakeMs = loop.nowMs();
        loop.execute(() -> loop.every(TICK_MS, () -> {
            if (hasJustWoken()) {
                ticksLeft--;
            }
        }));
    }

    boolean hasJustWoken() {
        long nowMs = loop.nowMs();
        if (nowMs - awakeMs >= STOOD_STILL_MS) {
            ticksLeft = WAKING_TICKS;
        }
        awakeMs = nowMs;
        return ticksLeft > 0;
    }
}

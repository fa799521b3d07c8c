package pay.tessaly.cluster.host;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * More time for a queue that never stops being fed. A full loop's turns are long, and each brings more than a slice of fixed size
 * takes. The queue would then grow for as long as the overload lasts, where admission can't see it. So it may have a third of each turn.
 */
final class TurnShare {
    /** However long the turn. Each of a loop's shards may have such a queue. */
    static final long MOST_US = 32_000;

    /** So that it also ends where the clock stands still. */
    private static final int MOST_STEPS = 16 * Slices.MOST_STEPS;

    private final LongSupplier clockUs;
    private long turnBeganUs;

    TurnShare(LongSupplier clockUs) {
        this.clockUs = clockUs;
    }

    /** Starts to time the turn. */
    void begin() {
        turnBeganUs = clockUs.getAsLong();
    }

    /** Takes steps for half as long as the turn since {@link #begin} has lasted. */
    void use(BooleanSupplier hasMore, Runnable step) {
        long nowUs = clockUs.getAsLong();
        long endUs = nowUs + Math.min(MOST_US, (nowUs - turnBeganUs) / 2);
        for (int steps = 0; steps < MOST_STEPS && hasMore.getAsBoolean() && clockUs.getAsLong() < endUs; steps++) {
            step.run();
        }
    }
}

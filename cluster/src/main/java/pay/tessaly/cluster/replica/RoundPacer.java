package pay.tessaly.cluster.replica;

import java.util.function.BooleanSupplier;

/**
 * Decides when a leader's next round may leave while others are in flight. Rounds overlap where the network is far and
 * makes up most of a round. Elsewhere the time goes on CPU, and more rounds would only add to it. But a reactor that keeps up with its ticks
 * has time for a round in each, and there one that outlasts its tick would otherwise cost the next a whole tick.
 *
 * <p>The network's share is taken to be the quickest recent round, since queues only ever lengthen one.
 */
final class RoundPacer {
    static final long NEVER = Long.MAX_VALUE;
    static final int MAX_IN_FLIGHT = 16;

    private static final int MAX_IN_FLIGHT_BY_TICKS = 2;
    private static final long FAR_MS = 10;
    private static final int ROUNDS_A_ROUND_TRIP = 10;
    private static final long MIN_GAP_MS = 3;
    private static final long WINDOW_MS = 5000;

    private final BooleanSupplier isTicking;
    private long windowStartMs;
    private long quickestMs = Long.MAX_VALUE;
    private long quickestBeforeMs = Long.MAX_VALUE;
    private long gapMs = NEVER;
    private long lastSentMs;

    RoundPacer(long nowMs, BooleanSupplier isTicking) {
        this.isTicking = isTicking;
        windowStartMs = nowMs;
    }

    void onSent(long nowMs) {
        lastSentMs = nowMs;
    }

    void onFinished(long sentMs, long nowMs) {
        if (nowMs - windowStartMs >= WINDOW_MS) {
            windowStartMs = nowMs;
            quickestBeforeMs = quickestMs;
            quickestMs = Long.MAX_VALUE;
        }
        long tookMs = nowMs - sentMs;
        quickestMs = Math.min(quickestMs, tookMs);
        long roundTripMs = Math.min(quickestMs, quickestBeforeMs);
        gapMs = roundTripMs >= FAR_MS && tookMs < 2 * roundTripMs
                ? Math.max(MIN_GAP_MS, roundTripMs / ROUNDS_A_ROUND_TRIP)
                : NEVER;
    }

    boolean overlaps() {
        return gapMs != NEVER || isTicking.getAsBoolean();
    }

    /** How long the next round must wait, or {@link #NEVER} if it must wait for one to finish. */
    long waitMs(int inFlight, long nowMs) {
        if (inFlight == 0) {
            return 0;
        }
        if (gapMs == NEVER) {
            return overlaps() && inFlight < MAX_IN_FLIGHT_BY_TICKS ? 0 : NEVER;
        }
        return inFlight < MAX_IN_FLIGHT ? Math.max(0, lastSentMs + gapMs - nowMs) : NEVER;
    }
}

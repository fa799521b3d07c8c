package pay.tessaly.engine.admission;

import java.util.function.LongToDoubleFunction;

/**
 * What a node's turns say of the cause of its slow saves.
 *
 * <p>A queue counts on a least pace and a least room that it hasn't shown. A slow machine, or one with large orders, can save that much, and
 * can't finish it. So long turns wear that credit down. Short ones show that writes wait for a disk or a distance, which no refusal cures.
 */
final class SpareTime {
    /** A save takes four turns, so with longer ones it outlasts any room. */
    private static final double LONG_TURN_MS = PendingWrites.TARGET_DELAY_MS;

    /** Four of these are too little of a save's time to fill a queue. */
    private static final double SHORT_TURN_MS = 10;

    /** Turns are also short when their measuring begins, and between two stalls. */
    private static final long AMPLE_AFTER_MS = 1000;

    /** The credit changes e-fold in these times. What is let in costs most a second later, so it comes back more slowly. */
    private static final double FALL_MS = 1500;

    private static final double RISE_MS = 4000;

    private static final double LEAST_CREDIT = 0.02;

    private final LongToDoubleFunction turnMsAt;
    private double credit = 1;

    /** When it last couldn't show that it had time to spare. */
    private long busyMs;

    private long lookedMs;

    /** @param turnMsAt see {@link TurnLengths#slowestMs} */
    SpareTime(LongToDoubleFunction turnMsAt, long nowMs) {
        this.turnMsAt = turnMsAt;
        lookedMs = nowMs;
        busyMs = nowMs;
    }

    /**
     * @param isStrained whether it is overloaded, or a save has just been slow
     * @param shown the part of the least pace that it keeps up, which needs no credit
     */
    void look(boolean isStrained, double shown, long nowMs) {
        double turnMs = isStrained ? turnMsAt.applyAsDouble(nowMs) : 0;
        double change = (nowMs - lookedMs) / (turnMs > LONG_TURN_MS ? -FALL_MS : RISE_MS);
        credit = Math.clamp(credit * StrictMath.exp(change), Math.clamp(shown, LEAST_CREDIT, credit), 1);
        busyMs = isStrained && turnMs < SHORT_TURN_MS ? busyMs : nowMs;
        lookedMs = nowMs;
    }

    /** The part of the least pace and room that the node may still count on. */
    double credit() {
        return credit;
    }

    boolean isAmple() {
        return lookedMs - busyMs >= AMPLE_AFTER_MS;
    }
}

package pay.tessaly.cluster.archive.upload;

/**
 * A node's one permit to send a large object again beside a try that hasn't ended. That gets round a connection that hangs. On a slow
 * link every upload is late, and a copy of each would only make them all later. Any reactor may use it.
 */
final class SpareCopy {
    /** A copy may hang too. The permit then comes back by itself, each time later. */
    private static final long FIRST_HOLD_MS = 1000;

    private static final long MAX_HOLD_MS = 32_000;
    private static final int HOLD_GROWTH = 4;

    private long takenUntilMs = Long.MIN_VALUE;
    private long holdMs = FIRST_HOLD_MS;

    synchronized boolean take(long nowMs) {
        if (nowMs < takenUntilMs) {
            return false;
        }
        takenUntilMs = nowMs + holdMs;
        holdMs = Math.min(MAX_HOLD_MS, holdMs * HOLD_GROWTH);
        return true;
    }

    synchronized void giveBack() {
        takenUntilMs = Long.MIN_VALUE;
        holdMs = FIRST_HOLD_MS;
    }
}

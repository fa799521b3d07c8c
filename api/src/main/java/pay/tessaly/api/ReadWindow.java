package pay.tessaly.api;

/**
 * How many rows one reactor's readers may have on their way while some come from one shard. Heartbeats share the connection
 * and wait behind them, so the window grows only while a full one arrives about as soon as a small one does.
 */
final class ReadWindow {
    static final int LEAST_ROWS = 40;

    /** Leaders move and links change, so both the window and the quickest time are learned again this often. */
    static final long RELEARN_MS = 30_000;

    /** These are added to the quickest answer's time, so that distance isn't taken for a queue. */
    private static final long GROW_FAST_BELOW_MS = 10;

    private static final long GROW_BELOW_MS = 20;
    private static final long SHRINK_ABOVE_MS = 60;

    private int rows = LEAST_ROWS;
    private long quickestMs;
    private long relearnAtMs = Long.MIN_VALUE;
    private long resizedMs;

    int rows(long nowMs) {
        if (nowMs >= relearnAtMs) {
            relearnAtMs = nowMs + RELEARN_MS;
            quickestMs = Long.MAX_VALUE;
            resize(LEAST_ROWS, nowMs);
        }
        return rows;
    }

    /** How much of an answer's time was spent in queues. */
    long queuedMs(long tookMs) {
        return Math.max(0, tookMs - quickestMs);
    }

    /** @param wasFull whether more would have come with a larger window */
    void arrived(long askedMs, long nowMs, boolean wasFull) {
        long tookMs = nowMs - askedMs;
        quickestMs = Math.min(quickestMs, tookMs);
        if (askedMs < resizedMs) {
            return;
        }
        if (queuedMs(tookMs) > SHRINK_ABOVE_MS) {
            resize(rows / 2, nowMs);
        } else if (wasFull && queuedMs(tookMs) < GROW_BELOW_MS) {
            resize(rows * (tookMs < GROW_FAST_BELOW_MS ? 4 : 2), nowMs);
        }
    }

    private void resize(int newRows, long nowMs) {
        rows = Math.clamp(newRows, LEAST_ROWS, ReadBudget.ROWS);
        resizedMs = nowMs;
    }
}

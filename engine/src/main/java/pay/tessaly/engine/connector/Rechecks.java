package pay.tessaly.engine.connector;

/**
 * Lists a provider's latest transactions once more, for whoever wants a verdict on the present. The feed's watermark is the first reader's,
 * since payments wait for it. So it may have passed a transaction that was listed late, and that no sweep has come to yet.
 *
 * <p>A recheck has a reader of its own, and so holds no payment up. Times in milliseconds are of the steady clock.
 */
final class Rechecks {
    static final long NOT_YET = -1;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final LogReader reader;
    private long begunMs = NEVER;
    private long endedMs = NEVER;

    Rechecks(LogReader reader) {
        this.reader = reader;
    }

    /** One runs at a time. */
    boolean isDue(long wantedSinceMs) {
        return begunMs < wantedSinceMs && reader.isDone();
    }

    void begin(long fromS, long toS, long nowMs) {
        begunMs = nowMs;
        endedMs = NEVER;
        reader.read(fromS, toS);
    }

    /** Its finds are in the log before any later watermark. */
    long endedAgoMs(long wantedSinceMs, long nowMs) {
        if (begunMs < wantedSinceMs || !reader.isDone()) {
            return NOT_YET;
        }
        endedMs = endedMs == NEVER ? nowMs : endedMs;
        return nowMs - endedMs;
    }
}

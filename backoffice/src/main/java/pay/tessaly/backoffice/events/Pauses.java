package pay.tessaly.backoffice.events;

/** The pauses between a webhook's tries, which double. */
final class Pauses {
    static final long FIRST_MS = 1000;
    static final long MAX_MS = 30_000;

    private Pauses() {}

    static long afterMs(int earlierPauses) {
        return Math.min(MAX_MS, FIRST_MS << Math.min(earlierPauses, Byte.SIZE));
    }
}

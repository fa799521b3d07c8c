package pay.tessaly.engine.admission;

/**
 * Shoppers can gather far below a limit that their captures will meet. So while a node's crowd grows, the gateway gets needless reads at
 * the pace that the crowd would need, and any limit shows while shoppers can still be refused.
 *
 * <p>A gateway that refuses the reads gets a limit as for any lane. One that queues them instead answers them all late, whereas chance
 * delays only some. The crowd then keeps its size until a later trial passes. It is used under its budget's lock.
 */
final class CrowdTrial {
    /** A limit takes seconds to learn, in which a crowd grows on. */
    private static final double LEAD = 1.5;

    /** A crowd is tried for a while after it passes its recent peak by a twentieth. All nodes' are then tried at once. */
    private static final double GROWTH = 1.05;

    private static final long TRIAL_MS = 10_000;
    private static final long REST_MS = 30_000;

    /** A trial's first answers show how long one takes with no queue. A late one takes twice that, and this much more. */
    private static final int FIRST_ANSWERS = 16;

    private static final long SLACK_MS = 250;
    private static final int LATE_IN_A_ROW = 8;

    private final TokenBucket tokens = new TokenBucket(0.25);
    private final DecayingRate peakCalls = new DecayingRate(600_000);
    private long restsUntilMs = Long.MIN_VALUE;
    private long endsMs = Long.MIN_VALUE;
    private double mostCalls = Double.POSITIVE_INFINITY;
    private int open;
    private int answers;
    private double unqueuedMs;
    private long lateSinceMs = Long.MAX_VALUE;
    private int lateInARow;
    private int lostInARow;

    CrowdTrial() {
        tokens.setRate(0);
        tokens.take(1);
    }

    void pass(long elapsedMs) {
        tokens.refill(elapsedMs);
        peakCalls.pass(elapsedMs);
    }

    /**
     * How many reads to make now. Each must end in {@link #answered}, {@link #lost} or {@link #unsent}.
     *
     * @param calls those that the crowd will need
     * @param shownPerS a pace that needs no trial
     */
    int takeReads(double calls, double shownPerS, long nowMs) {
        answers = nowMs < restsUntilMs || nowMs >= endsMs ? 0 : answers;
        mostCalls = mostCalls(nowMs);
        if (calls > GROWTH * peakCalls.count()) {
            peakCalls.add(calls - peakCalls.count());
            endsMs = Double.isFinite(mostCalls) ? endsMs : nowMs + TRIAL_MS;
        }
        double perS = LEAD * calls / Work.SHOPPER.patienceS;
        tokens.setRate(nowMs >= restsUntilMs && nowMs < endsMs && perS > Math.max(1, shownPerS) ? perS : 0);
        // So the trial itself adds about a second to a queue.
        double mayBeOpen = LATE_IN_A_ROW + perS * (lateMs() + 1000) / 1000;
        int reads = (int) Math.max(0, Math.min(tokens.available(), mayBeOpen - open));
        tokens.take(reads);
        open += reads;
        return reads;
    }

    /** Returns whether that has bounded the crowd. */
    boolean answered(long tookMs, double calls, long nowMs) {
        open--;
        lostInARow = 0;
        if (answers < FIRST_ANSWERS) {
            unqueuedMs += (tookMs - unqueuedMs) / ++answers;
        }
        boolean isLate = tookMs > lateMs() && nowMs >= restsUntilMs;
        lateSinceMs = isLate ? Math.min(lateSinceMs, nowMs) : Long.MAX_VALUE;
        // One pause delays all the reads that are open, but none that leaves after it.
        lateInARow = isLate ? lateInARow + (nowMs - tookMs >= lateSinceMs ? 1 : 0) : 0;
        if (lateInARow < LATE_IN_A_ROW) {
            return false;
        }
        rest(nowMs);
        mostCalls = Math.min(mostCalls, calls);
        return true;
    }

    /** Silence shows no pace, but a gateway that may be that far behind gets no more. */
    void lost(long nowMs) {
        open--;
        if (++lostInARow >= LATE_IN_A_ROW) {
            rest(nowMs);
        }
    }

    void unsent(int reads) {
        open -= reads;
    }

    private void rest(long nowMs) {
        mostCalls = mostCalls(nowMs);
        lateInARow = lostInARow = 0;
        lateSinceMs = Long.MAX_VALUE;
        restsUntilMs = nowMs + REST_MS;
        endsMs = restsUntilMs + TRIAL_MS;
    }

    private double lateMs() {
        return 2 * unqueuedMs + SLACK_MS;
    }

    /** The most that this node's crowd may need. */
    double mostCalls(long nowMs) {
        return nowMs < endsMs ? mostCalls : Double.POSITIVE_INFINITY;
    }
}

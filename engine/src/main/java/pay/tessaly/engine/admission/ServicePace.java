package pay.tessaly.engine.admission;

/** How one gateway has lately treated one node's voids, refunds or payouts. */
final class ServicePace {
    /** A slow service settles few calls, and one that limits them in windows takes and refuses them seconds apart. */
    private static final double LONGER_MS = 5000;

    /** A service is slow only if it refuses more than this, beyond a few calls, for each that it takes. Strays don't. */
    private static final double SLOW_REFUSALS_PER_CALL = 1.5;

    private static final double STRAY_REFUSALS = 3;

    /** What one reactor has counted since its last report. */
    static final class Change {
        /** Of the number of calls that are {@link CallCounts.State#ACTIVE}. */
        int active;

        int settled;

        /** The refusals of first requests, and a call's later ones once it is taken. So one that is always refused counts once. */
        int telling;
    }

    private final DecayingRate settled = new DecayingRate(1000);
    private final DecayingRate telling = new DecayingRate(1000);
    private final DecayingRate settledLonger = new DecayingRate(LONGER_MS);
    private final DecayingRate tellingLonger = new DecayingRate(LONGER_MS);
    private int active;

    void pass(long elapsedMs) {
        settled.pass(elapsedMs);
        telling.pass(elapsedMs);
        settledLonger.pass(elapsedMs);
        tellingLonger.pass(elapsedMs);
    }

    void add(Change change) {
        active += change.active;
        settled.add(change.settled);
        telling.add(change.telling);
        settledLonger.add(change.settled);
        tellingLonger.add(change.telling);
    }

    int active() {
        return active;
    }

    double settledPerS() {
        return settledLonger.perS();
    }

    /** The last second shows a sudden limit soonest, and the longer time one that comes in windows. */
    boolean isOftenRefused() {
        return outweigh(telling, settled) || outweigh(tellingLonger, settledLonger);
    }

    private static boolean outweigh(DecayingRate refusals, DecayingRate taken) {
        return refusals.count() > STRAY_REFUSALS + SLOW_REFUSALS_PER_CALL * taken.count();
    }
}

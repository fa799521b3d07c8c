package pay.tessaly.engine.admission;

/**
 * How the gateway has lately treated one node's authorizations and captures. A gateway that is full refuses some of them too. So
 * a {@link Service} that is refused often while they hardly are has trouble or a limit of its own, and fewer checkouts wouldn't
 * help it.
 *
 * <p>A few refusals may be a full gateway or strays. They count as the first, until a low limit has failed to help the service.
 */
final class CheckoutRefusals {
    /** More refusals than both of these are no strays. Calls that come in bursts meet a full gateway far more often than checkouts do. */
    private static final double STRAY_CALLS = 1.2;

    private static final double STRAY_SHARE = 0.04;

    /** A limit shows nothing of checkouts until they have made this many calls under it. */
    private static final int MIN_CALLS_UNDER_LIMIT = 8;

    private static final long TAKEN_TELLS_FOR_MS = 10_000;
    private static final long REFUSED_TELLS_FOR_MS = 60_000;

    /** A service that is refused less often than this gets through, and holds nothing up. */
    static final double MIN_OWN_SHARE = 0.25;

    /** Strays often come close together by chance. These many deviations above their usual share are no chance. */
    private static final double DEVIATIONS = 3;

    private static final double USUAL_OVER_CALLS = 100;

    /** A long overload becomes usual too, so a service must be refused this many times as often. */
    private static final double TIMES_USUAL = 4;

    private final DecayingRate calls = new DecayingRate(3000);
    private final DecayingRate refused = new DecayingRate(3000);
    private volatile long takenUntilMs = Long.MIN_VALUE;
    private volatile long refusedUntilMs = Long.MIN_VALUE;
    private double usualShare;

    /** Since the node's limit was last off. */
    private long callsUnderLimit;

    private long refusedUnderLimit;

    /** The share that was taken for strays. It stays fixed, or an overload would pass for more of them. */
    private double strayShare;

    /** Until then, refusals that chance explains are strays. */
    private long straysUntilMs = Long.MIN_VALUE;

    void pass(long elapsedMs) {
        calls.pass(elapsedMs);
        refused.pass(elapsedMs);
    }

    void observe(int takenNow, int refusedNow, long nowMs) {
        calls.add(takenNow + refusedNow);
        refused.add(refusedNow);
        if (takenNow > 0) {
            takenUntilMs = nowMs + TAKEN_TELLS_FOR_MS;
        }
        int callsNow = takenNow + refusedNow;
        callsUnderLimit += callsNow;
        refusedUnderLimit += refusedNow;
        usualShare += (refusedNow - usualShare * callsNow) / Math.max(USUAL_OVER_CALLS, callsNow);
        double mostStrays =
                nowMs < straysUntilMs ? mostByChance(strayShare) : Math.max(STRAY_CALLS, STRAY_SHARE * calls.count());
        if (refusedNow > 0 && refused.count() > mostStrays) {
            refusedUntilMs = nowMs + REFUSED_TELLS_FOR_MS;
        }
        if (usualShare > MIN_OWN_SHARE) {
            straysUntilMs = Long.MIN_VALUE;
        }
    }

    /** The node has no limit. */
    void unlimited() {
        callsUnderLimit = 0;
        refusedUnderLimit = 0;
    }

    private double mostByChance(double share) {
        double expected = Math.max(STRAY_SHARE, share) * calls.count();
        return STRAY_CALLS + expected + DEVIATIONS * Math.sqrt(expected);
    }

    /** A low limit has left a service refused this often. Returns whether that newly shows the checkouts' refusals to be strays. */
    boolean takeForStrays(double refusedShare, long nowMs) {
        double share = Math.max(usualShare, (double) refusedUnderLimit / Math.max(1, callsUnderLimit));
        if (nowMs >= refusedUntilMs
                || callsUnderLimit < MIN_CALLS_UNDER_LIMIT
                || nowMs >= takenUntilMs
                || refusedShare < Math.max(MIN_OWN_SHARE, TIMES_USUAL * share)
                || refused.count() > mostByChance(usualShare)) {
            return false;
        }
        refusedUntilMs = Long.MIN_VALUE;
        strayShare = share;
        straysUntilMs = nowMs + REFUSED_TELLS_FOR_MS;
        return true;
    }

    /** A service is still refused alone. */
    void keepVerdict(long nowMs) {
        if (nowMs < straysUntilMs) {
            straysUntilMs = nowMs + REFUSED_TELLS_FOR_MS;
        }
    }

    /** Any thread may ask. */
    boolean areFarBelow(double refusedShare, long nowMs) {
        return refusedShare >= MIN_OWN_SHARE && nowMs < takenUntilMs && nowMs >= refusedUntilMs;
    }
}

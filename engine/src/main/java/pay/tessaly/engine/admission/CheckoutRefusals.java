package pay.tessaly.engine.admission;

/**
 * How the gateway has lately treated one node's authorizations and captures. A gateway that is full refuses some of them too. So
 * a {@link Service} that is refused often while they hardly are has trouble or a limit of its own, and fewer checkouts wouldn't
 * help it.
 */
final class CheckoutRefusals {
    /** More refusals than both of these are no strays. Calls that come in bursts meet a full gateway far more often than checkouts do. */
    private static final double STRAY_CALLS = 1.2;

    private static final double STRAY_SHARE = 0.04;

    private static final long TAKEN_TELLS_FOR_MS = 10_000;
    private static final long REFUSED_TELLS_FOR_MS = 60_000;

    /** A service that is refused less often than this gets through, and holds nothing up. */
    private static final double MIN_OWN_SHARE = 0.25;

    private final DecayingRate calls = new DecayingRate(3000);
    private final DecayingRate refused = new DecayingRate(3000);
    private volatile long takenUntilMs = Long.MIN_VALUE;
    private volatile long refusedUntilMs = Long.MIN_VALUE;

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
        if (refusedNow > 0 && refused.count() > Math.max(STRAY_CALLS, STRAY_SHARE * calls.count())) {
            refusedUntilMs = nowMs + REFUSED_TELLS_FOR_MS;
        }
    }

    /** Any thread may ask. */
    boolean areFarBelow(double refusedShare, long nowMs) {
        return refusedShare >= MIN_OWN_SHARE && nowMs < takenUntilMs && nowMs >= refusedUntilMs;
    }
}

package pay.tessaly.engine.admission;

/**
 * Learns how many requests a second a gateway, or one of its services, takes from the whole cluster. The limit is a multiple of what it
 * has lately taken, plus a constant, and the multiple grows while it refuses next to nothing.
 *
 * <p>Stray refusals would shrink such a limit without end. So now and then it sends less than was taken, and allows for the share that
 * is refused even then.
 */
final class RateController {
    /** A gateway that refuses everything is still asked this often. */
    static final double MIN_PER_S = 8;

    static final long LIFT_MS = 36_000;
    static final long STRAYS_FOR_MS = 60_000;

    private static final double MULTIPLE = 1.03;
    private static final double HARMLESS_SHARE = 0.01;
    private static final double OVERLOAD_SHARE = 0.08;
    private static final long CALM_MS = 8000;
    private static final double GROWTH_MS = 4000;
    private static final long WINDOW_MS = 1000;
    private static final long PROBE_EVERY_MS = 12_000;
    private static final long PROBE_MS = 1200;
    private static final double PROBE_PART = 0.8;

    private final DecayingRate taken = new DecayingRate(WINDOW_MS);
    private final DecayingRate judged = new DecayingRate(WINDOW_MS);
    private final DecayingRate refused = new DecayingRate(WINDOW_MS);
    private double perS;
    private double capacityPerS;
    private double strayShare;
    private long limitedMs;
    private long calmMs;
    private long probed;
    private long refusedInProbe;

    /** It goes on from an earlier owner's figures. */
    RateController(double perS, double capacityPerS, boolean isUnconfirmed, double leastAmongStraysPerS) {
        this.perS = perS;
        this.capacityPerS = capacityPerS;
        taken.set(Double.isFinite(capacityPerS) ? capacityPerS : 0);
    }

    /** The rate at which requests may leave. Infinite for no limit. */
    double perS() {
        return perS;
    }

    boolean isUnconfirmed() {
        return capacityPerS <= MIN_PER_S;
    }

    double capacityPerS() {
        return capacityPerS;
    }

    /** The requests of one round. */
    record Round(long ms, long taken, long judged, long refused, long lagMs, boolean isOfMost) {}

    void observe(Round round) {
        limitedMs = Double.isFinite(perS) ? limitedMs + round.ms : PROBE_EVERY_MS - 3 * WINDOW_MS;
        long inProbeMs = limitedMs - PROBE_EVERY_MS;
        if (inProbeMs >= 0) {
            probe(round, inProbeMs);
            return;
        }
        count(taken, round.taken, round.ms);
        count(judged, round.judged, round.ms);
        count(refused, round.refused, round.ms);
        double beyondStrays = refused.count() - strayShare * judged.count();
        boolean isLimited = Double.isFinite(perS);
        boolean isRefusing = beyondStrays
                > (isLimited
                        ? HARMLESS_SHARE * judged.count() + 2 * Math.sqrt(strayShare * judged.count())
                        : OVERLOAD_SHARE * judged.count() + 2 * Math.sqrt(judged.count()));
        calmMs = isRefusing && round.refused > 0 ? 0 : calmMs + round.ms;
        if (calmMs >= CALM_MS || !(isLimited || isRefusing)) {
            perS = capacityPerS = Double.POSITIVE_INFINITY;
        } else {
            double multiple = MULTIPLE + StrictMath.pow(calmMs / GROWTH_MS, 2);
            capacityPerS = Math.max(MIN_PER_S, taken.perS());
            perS = Math.max(MIN_PER_S, multiple * taken.perS() / (1 - strayShare) + 2);
        }
    }

    private static void count(DecayingRate rate, long events, long ms) {
        rate.pass(ms);
        rate.add(events * (1 - Math.exp((double) -ms / WINDOW_MS)) * WINDOW_MS / Math.max(1, ms));
    }

    private void probe(Round round, long inProbeMs) {
        perS = Math.max(MIN_PER_S, PROBE_PART * taken.perS());
        if (inProbeMs >= PROBE_MS / 2) {
            probed += round.judged;
            refusedInProbe += round.refused;
        }
        if (inProbeMs >= PROBE_MS) {
            strayShare = refusedInProbe < 0.8 * probed ? (double) refusedInProbe / probed : 0;
            limitedMs = probed = refusedInProbe = 0;
        }
    }
}

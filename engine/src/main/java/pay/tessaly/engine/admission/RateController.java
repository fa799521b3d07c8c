package pay.tessaly.engine.admission;

/**
 * Learns how many requests a second a gateway, or one of its services, takes from the whole cluster.
 *
 * <p>When too many are refused, it cuts the rate to just under what was taken, and then lets it grow ever faster. Since it governs all senders,
 * each cut is also a test. Refusals that go on under a rate that the gateway has just taken are strays, which no rate cures. So the limit
 * is lifted, and for a while that share of refusals doesn't count.
 *
 * <p>What a gateway takes while it fails, or comes back, is no capacity. Such a limit doubles whenever nothing is refused, until a cut confirms it.
 */
final class RateController {
    /** A gateway that refuses everything is still asked this often. */
    static final double MIN_PER_S = 8;

    /** No limit starts below this share of refusals. Overload always gets there, since what is refused comes back. */
    private static final double OVERLOAD_SHARE = 0.12;

    /** The share of refusals, beyond the strays, that brings a cut. */
    private static final double FULL_SHARE = 0.04;

    private static final double CUT = 0.9;

    /** By then the owners that this one doesn't hear have cut their rates too. */
    private static final int VAIN_CUTS_ALONE = 5;

    /** Strays never pause. Once so many that were to be expected haven't come, the last cut has worked after all. */
    private static final double MISSING_STRAYS = 8;

    /** Overload doesn't make a gateway take this many times fewer than it lately has. A fault does. */
    private static final double COLLAPSE = 2.5;

    /** So many refusals for each request that is taken are a flood. */
    private static final double FLOOD = 3;

    /** A cut confirms the one before if the gateway took no more than this many times as much. */
    private static final double AGREEMENT = 1.25;

    private static final int SAMPLE_REQUESTS = 20;
    private static final long SAMPLE_MS = 400;

    /** Refusals that haven't come to too many in this time are forgotten. */
    private static final long LONGEST_SAMPLE_MS = 3000;

    /** In this time after a cut the rate grows e-fold, and in twice the time 55-fold. */
    private static final double GROWTH_MS = 11_000;

    static final long LIFT_MS = 36_000;
    static final long STRAYS_FOR_MS = 60_000;

    /** After an outage the rate doubles in each round, up to this. */
    private static final double MAX_PER_S = 1e6;

    private final double leastAmongStraysPerS;
    private final DecayingRate takenLately = new DecayingRate(5000);
    private double perS;
    private double capacityPerS;
    private double lastTakenPerS;
    private double lastShare;
    private boolean isDown;
    private boolean isUnconfirmed;
    private boolean hasDoubled;
    private long takenSinceRefusal;
    private int vainCuts;
    private long sinceCutMs;

    /** The requests since refusals last proved to be strays, and the refusals among them. Both are 0 once that is to be tested again. */
    private double amongStrays;

    private double strays;
    private double shareBeforeRetest;
    private long sinceStraysMs = 2 * STRAYS_FOR_MS;

    // The sample starts in the round after a refusal, when the gateway's allowance for bursts is spent.
    private boolean isSampling;
    private boolean wasOfMost;
    private long sampleMs;
    private double allowed;
    private double taken;
    private double judged;
    private double refused;

    /** It goes on from an earlier owner's figures, which may be infinite, or may be those of an outage. */
    RateController(double perS, double capacityPerS, boolean isUnconfirmed, double leastAmongStraysPerS) {
        this.leastAmongStraysPerS = leastAmongStraysPerS;
        this.perS = perS;
        this.capacityPerS = capacityPerS;
        this.isUnconfirmed = isUnconfirmed;
        isDown = isUnconfirmed && perS <= MIN_PER_S;
    }

    /** The rate at which requests may leave. Infinite for no limit. */
    double perS() {
        return perS;
    }

    boolean isUnconfirmed() {
        return isUnconfirmed;
    }

    /** What the gateway took before the last cut, if there is a limit. */
    double capacityPerS() {
        return capacityPerS;
    }

    /**
     * The requests of one round.
     *
     * @param taken of all that the rate covers
     * @param judged those whose refusals speak of this rate
     * @param lagMs how long after a cut refusals may still be of requests from before it
     * @param isOfMost whether most nodes took part. If not, refusals may go on for the others' excess
     */
    record Round(long ms, long taken, long judged, long refused, long lagMs, boolean isOfMost) {}

    void observe(Round round) {
        boolean showsCut = sinceCutMs > round.lagMs;
        takenLately.pass(round.ms);
        takenLately.add((double) round.taken);
        grow(round);
        sinceStraysMs += round.ms;
        if (sinceStraysMs >= STRAYS_FOR_MS) {
            shareBeforeRetest = amongStrays > 0 ? strays / amongStrays : shareBeforeRetest;
            amongStrays = strays = 0;
        }
        // What an owner sent while it was cut off says nothing of the pace of all.
        boolean isStale = round.isOfMost && !wasOfMost && sampleMs >= SAMPLE_MS;
        wasOfMost = round.isOfMost;
        if (isSampling && showsCut && !isStale) {
            sample(round);
        } else {
            isSampling = round.refused > 0 || perS <= lastTakenPerS;
            allowed = taken = judged = refused = sampleMs = 0;
        }
    }

    private void sample(Round round) {
        double strayShare = BudgetLease.part(strays, amongStrays + 1);
        sampleMs += round.ms;
        allowed += perS * (1 - strayShare) * round.ms / 1000;
        taken += round.taken;
        judged += round.judged;
        refused += round.refused;
        if (sampleMs < SAMPLE_MS || taken + refused < SAMPLE_REQUESTS) {
            return;
        }
        boolean isTest = 1000 * allowed / sampleMs <= Math.max(lastTakenPerS, MIN_PER_S / CUT);
        boolean takesNothing = taken <= FULL_SHARE * refused;
        double excused = judged * strayShare;
        // Chance moves both this sample and the one that showed the share of strays.
        double deviation = Math.sqrt(2 + excused * (1 + BudgetLease.part(judged, amongStrays)));
        double tolerated = excused
                + (isTest && round.isOfMost ? FULL_SHARE / 4 : FULL_SHARE) * judged
                + (isTest || !round.isOfMost ? 1.5 : 3) * deviation;
        double usual = OVERLOAD_SHARE * judged;
        double harmless = Double.isFinite(perS) ? 0 : usual + 3 * Math.max(deviation, Math.sqrt(2 + usual));
        if (round.refused > 0 && (refused > Math.max(tolerated, harmless) || takesNothing)) {
            isDown = takesNothing && 1000 * taken / sampleMs < MIN_PER_S;
            cut(isTest && !takesNothing && refused / judged > lastShare / 3, strayShare, round.isOfMost);
        } else if (sampleMs >= LONGEST_SAMPLE_MS) {
            isSampling = false;
            // Under a limit some refusals are for the rate, so only a lower share is believed.
            if (Double.isInfinite(perS) || refused < excused) {
                amongStrays += judged;
                strays += refused;
            }
        }
    }

    private void grow(Round round) {
        sinceCutMs += round.ms;
        takenSinceRefusal = round.refused > 0 ? 0 : takenSinceRefusal + round.judged;
        vainCuts = takenSinceRefusal * lastShare > MISSING_STRAYS ? 0 : vainCuts;
        boolean isInUse = 2.0 * (round.taken + round.refused) >= perS * round.ms / 1000;
        if (sinceCutMs >= LIFT_MS || (isDown && perS > MAX_PER_S)) {
            lift();
        } else if (isDown) {
            boolean isBack = round.refused == 0 && (round.judged > 0 || round.taken > 0);
            // A sample that began in the outage would cut the rate to its floor again.
            isSampling &= !isBack;
            perS *= isBack ? 2 : 1;
            capacityPerS = perS;
        } else if (isUnconfirmed
                && isInUse
                && takenSinceRefusal >= Math.max(SAMPLE_REQUESTS, perS * SAMPLE_MS / 1000)) {
            takenSinceRefusal = 0;
            hasDoubled = true;
            isSampling = false;
            capacityPerS = Math.max(capacityPerS, perS);
            perS *= 2;
        } else if (Double.isFinite(perS)) {
            perS *= isInUse ? StrictMath.exp(2.0 * sinceCutMs * round.ms / (GROWTH_MS * GROWTH_MS)) : 1;
        }
    }

    private void cut(boolean wasVain, double strayShare, boolean isOfMost) {
        double beforePerS = lastTakenPerS;
        lastTakenPerS = Math.max(0, 1000 * taken / sampleMs);
        boolean mayBeFailing = isDown || COLLAPSE * lastTakenPerS < takenLately.perS();
        // In a flood, what was taken is the small difference of two large counts, which don't cover quite the same
        // time.
        boolean isRough = Double.isInfinite(perS) && refused > FLOOD * taken;
        isUnconfirmed =
                mayBeFailing || isRough || (isUnconfirmed && !(hasDoubled && lastTakenPerS < AGREEMENT * beforePerS));
        hasDoubled = false;
        lastShare = refused / judged;
        vainCuts = wasVain ? vainCuts + 1 : 0;
        capacityPerS = wasVain ? capacityPerS : Math.max(MIN_PER_S, lastTakenPerS);
        perS = Math.max(
                strayShare > 0 && !isDown ? leastAmongStraysPerS : MIN_PER_S, CUT * lastTakenPerS / (1 - strayShare));
        isSampling = false;
        sinceCutMs = 0;
        // One vain cut may be a capacity that has fallen, unless there were strays just before.
        int needed = strayShare == 0 && sinceStraysMs < 2 * STRAYS_FOR_MS ? 1 : 2;
        if (vainCuts >= (isOfMost ? needed : VAIN_CUTS_ALONE)) {
            amongStrays = judged;
            // A retest's sample is small, so the last minute's share stands in so far as chance explains the
            // difference.
            strays =
                    Math.clamp(needed == 1 ? judged * shareBeforeRetest : 0, refused, refused + 2 * Math.sqrt(refused));
            sinceStraysMs = 0;
            lift();
        }
    }

    private void lift() {
        perS = capacityPerS = Double.POSITIVE_INFINITY;
        isDown = isUnconfirmed = false;
    }
}

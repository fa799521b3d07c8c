package pay.tessaly.engine.admission;

/**
 * Checks whether the refusals that a node takes for strays are the other nodes' overload. One node's lower rate hardly changes
 * their share, so all nodes that bear many slow down in the same second of the day. Overload then ends for that second, and
 * strays go on. Clocks that are a second apart only make it show nothing.
 */
final class JointTrial {
    private static final long EVERY_MS = 4000;
    private static final long LASTS_MS = 1000;

    /** Once they have proved to be strays. */
    private static final long SELDOM_MS = 15 * EVERY_MS;

    private static final double MIN_SHARE = 0.15;
    private static final double MAX_SHARE = 0.9;

    /** A node that sends more has samples that are large enough to tell by itself. */
    private static final double MAX_PER_S = 150;

    private static final double CUT = 0.25;

    /** The part of the refused share that overload leaves in a trial. */
    private static final double LEFT_OF_OVERLOAD = 0.2;

    private static final double OVERLOAD_EVIDENCE = 7;
    private static final double STRAYS_EVIDENCE = -3;
    private static final double MEMORY_MS = 300_000;

    private long timeOfDayMs;
    private double perS = Double.POSITIVE_INFINITY;
    private double shareBefore;

    /** The logarithm of how much better overload explains the trials so far than strays do. */
    private double evidence;

    /** Infinite between trials. */
    double perS() {
        return perS;
    }

    void setTimeOfDay(long wallMs) {
        timeOfDayMs = wallMs;
    }

    /**
     * Returns whether a trial has just ended, and shown overload.
     *
     * @param share of the calls that were refused lately, or 0 unless they pass for strays
     */
    boolean pass(long elapsedMs, double sentPerS, double share) {
        timeOfDayMs += elapsedMs;
        evidence *= StrictMath.exp(-elapsedMs / MEMORY_MS);
        boolean isTime = Math.floorMod(timeOfDayMs, evidence > STRAYS_EVIDENCE ? EVERY_MS : SELDOM_MS) < LASTS_MS;
        if (Double.isInfinite(perS)) {
            if (isTime && share > MIN_SHARE && sentPerS < MAX_PER_S) {
                perS = Math.max(AdaptiveRateLimit.MIN_PER_S, CUT * sentPerS);
                shareBefore = Math.min(MAX_SHARE, share);
            }
            return false;
        }
        if (Math.floorMod(timeOfDayMs, EVERY_MS) < LASTS_MS && elapsedMs < LASTS_MS) {
            return false;
        }
        perS = Double.POSITIVE_INFINITY;
        evidence = Math.clamp(evidence, 2 * STRAYS_EVIDENCE, 1.5 * OVERLOAD_EVIDENCE);
        return evidence > OVERLOAD_EVIDENCE;
    }

    /** It goes by what is sent, since the answers of this second are partly to calls from before. */
    void observe(int sent, int refused) {
        if (Double.isFinite(perS)) {
            evidence += (sent - refused) * StrictMath.log((1 - LEFT_OF_OVERLOAD * shareBefore) / (1 - shareBefore))
                    + refused * StrictMath.log(LEFT_OF_OVERLOAD);
        }
    }

    /** It speaks only for a node that sends so little that later trials would show an overload. */
    boolean hasShownStrays(double sentPerS) {
        return evidence <= STRAYS_EVIDENCE && sentPerS < MAX_PER_S;
    }

    /** Of the calls before the latest trial. */
    double takenShare() {
        return 1 - shareBefore;
    }
}

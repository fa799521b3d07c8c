package pay.tessaly.engine.admission;

import org.jspecify.annotations.Nullable;

/**
 * Learns how many calls a second the gateway takes from one node.
 *
 * <p>There is no limit until a large share of calls is refused. Real overload always gets there, since what is refused comes
 * back on top of the new calls, and stray refusals don't. Then each refusal lowers the rate and each answer raises it, by steps
 * whose ratio is the share that ends up refused, whatever the gateway's size and the number of nodes. A lower rate is kept only
 * if it lowers that share: if not, the refusals are taken for strays, and the limit is lifted. A {@link JointTrial} checks that.
 */
final class AdaptiveRateLimit {
    /** The share of refusals, beyond the strays, that starts a limit. */
    private static final double OVERLOAD_SHARE = 0.12;

    /** More refusals than this are an outage, and never strays. */
    private static final double MAX_STRAY_SHARE = 0.6;

    /** The share that is refused at the learned rate, and what each second of wait in the queue adds to it. */
    private static final double BASE_SHARE = 0.005;

    private static final double SHARE_PER_WAIT_S = 0.0125;

    /** What a refusal takes off the rate, up to a twentieth of it. */
    private static final double STEP_PER_S = 2;

    static final double MIN_PER_S = 2;

    /** The rate must have fallen to this part of an earlier one, before the two are compared. */
    private static final double TRIAL_CUT = 0.6;

    /** A rate is in use when this part of it is sent. One that isn't settles at twice what is sent. */
    private static final double IN_USE = 0.6;

    private static final int SAMPLE_CALLS = 10;
    private static final long SAMPLE_MS = 1000;

    /** The share of strays is measured over this many calls, and so only roughly. */
    private static final double STRAY_MEMORY_CALLS = 200;

    private static final double STRAY_MARGIN = 1.5;

    /** Without a refusal, the rate grows ever faster from this time on. */
    private static final long CALM_MS = 2000;

    /** The gateway's allowance for bursts hides a rise for a while, and the refusals that follow hit other nodes too. */
    private static final double MAX_CALM_STEP_PER_S = 8;

    private static final long LIFT_MS = 20_000;
    private static final long FORGET_MS = 10 * LIFT_MS;
    private static final double DOUBLING_MS = 4000;

    /** A rate under this gives too few refusals to learn from. So its limit is lifted for a trial, less often each time. */
    static final double LOW_PER_S = 20;

    private static final long FIRST_TRIAL_MS = 10_000;
    private static final long LAST_TRIAL_MS = 160_000;

    private record Sample(double perS, double refusedShare) {}

    private final DecayingRate sent = new DecayingRate(1000);
    private final DecayingRate refused = new DecayingRate(1000);
    private final DecayingRate sentLonger = new DecayingRate(3000);
    private final DecayingRate refusedLonger = new DecayingRate(3000);
    private final JointTrial jointTrial = new JointTrial();
    private double perS = Double.POSITIVE_INFINITY;
    private double cutsLeft;
    private double capacityPerS = Double.POSITIVE_INFINITY;
    private double strayShare;
    private double usualShare;

    /** How many calls that share rests on. */
    private double usualCalls = STRAY_MEMORY_CALLS;

    private long trialAfterMs = FIRST_TRIAL_MS;
    private long sinceSwitchMs;

    /** The low rate that a trial under way has lifted, or 0. */
    private double beforeTrialPerS;

    private long calmMs;
    private long calmAnswers;

    /** Since the gateway last seemed full, and the calls since then. A lone refusal far below the rate is no sign of that. */
    private long sinceFullMs;

    private long answeredSinceFull;
    private long sentSinceFull;

    private @Nullable Sample reference;
    private long sampleMs;
    private long sampleSent;
    private long sampleRefused;

    boolean isOn() {
        return Double.isFinite(perS);
    }

    /** The rate at which calls may leave now. */
    double perS() {
        return Math.min(perS, jointTrial.perS());
    }

    /** The rate that work is admitted by. It leaves out a joint trial, which only delays calls for a second. */
    double learnedPerS() {
        return perS;
    }

    void setTimeOfDay(long wallMs) {
        jointTrial.setTimeOfDay(wallMs);
    }

    /**
     * The rate at which the gateway was last seen to be full, if that was lately. Once the limit is lifted it keeps
     * doubling, so that polls neither come all at once nor stay slow. A burst of refusals takes it back.
     */
    double capacityPerS() {
        return isOn() && sinceFullMs < FORGET_MS ? capacityPerS : faded(capacityPerS, sinceFullMs);
    }

    /** @param takenPerS how many calls the gateway took meanwhile */
    void metBurst(double takenPerS) {
        if (!isOn()) {
            capacityPerS = sinceFullMs < FORGET_MS ? Math.max(capacityPerS, takenPerS) : Double.POSITIVE_INFINITY;
        }
        seemsFull();
    }

    private void seemsFull() {
        sinceFullMs = 0;
        answeredSinceFull = 0;
        sentSinceFull = 0;
    }

    /** What is left of a limit that showed this long ago. */
    static double faded(double perS, long agoMs) {
        return agoMs >= FORGET_MS
                ? Double.POSITIVE_INFINITY
                : perS * StrictMath.pow(2, Math.max(0, agoMs - LIFT_MS) / DOUBLING_MS);
    }

    void pass(long elapsedMs) {
        sent.pass(elapsedMs);
        refused.pass(elapsedMs);
        sentLonger.pass(elapsedMs);
        refusedLonger.pass(elapsedMs);
        cutsLeft = isOn() ? Math.min(1 + perS / 10, cutsLeft + perS * elapsedMs / 1000) : 0;
        calmMs += elapsedMs;
        sinceFullMs += elapsedMs;
        sampleMs += elapsedMs;
        sinceSwitchMs += elapsedMs;
        if (!isOn() && sinceSwitchMs > LIFT_MS) {
            trialAfterMs = FIRST_TRIAL_MS;
        }
        if (jointTrial.pass(elapsedMs, sentLonger.perS(), isOn() || strayShare == 0 ? 0 : longerShare())) {
            strayShare = 0;
            if (!isOn()) {
                impose();
                perS = Math.max(MIN_PER_S, jointTrial.takenShare() * sentLonger.perS());
            }
        }
        // A silent gateway refuses nothing either.
        if (sinceFullMs > LIFT_MS && 2 * answeredSinceFull >= sentSinceFull) {
            perS = Double.POSITIVE_INFINITY;
        }
    }

    /** @param waitS of this node's checkouts and captures. Nodes whose calls wait longer put up with more refusals, and so win from the others */
    void observe(int sentNow, int answeredNow, int refusedNow, double waitS) {
        jointTrial.observe(sentNow, refusedNow);
        sent.add(sentNow);
        refused.add(refusedNow);
        sentLonger.add(sentNow);
        refusedLonger.add(refusedNow);
        calmMs = refusedNow > 0 ? 0 : calmMs;
        calmAnswers = refusedNow > 0 ? 0 : calmAnswers + answeredNow;
        answeredSinceFull += answeredNow;
        sentSinceFull += sentNow;
        if (refusedNow > 0 && isOn() && (sent.perS() > IN_USE * perS || perS < LOW_PER_S)) {
            seemsFull();
        }
        usualCalls = Math.min(STRAY_MEMORY_CALLS, usualCalls + sentNow);
        usualShare += (refusedNow - usualShare * sentNow) / Math.max(usualCalls, sentNow);
        if (isOn()) {
            adjust(answeredNow, refusedNow, Math.min(OVERLOAD_SHARE, BASE_SHARE + SHARE_PER_WAIT_S * waitS));
            sample(sentNow, refusedNow);
            double share = longerShare();
            if (perS < LOW_PER_S && sinceSwitchMs > trialAfterMs && answeredNow > 0 && share <= MAX_STRAY_SHARE) {
                trialAfterMs = Math.min(LAST_TRIAL_MS, 2 * trialAfterMs);
                beforeTrialPerS = perS;
                lift(share);
            }
        } else {
            strayShare = Math.min(strayShare, STRAY_MARGIN * usualShare);
            if (strayShare > 0 && jointTrial.hasShownStrays(sent.perS())) {
                // The few calls under a low limit gave only a rough share, and too low a one brings the limit back.
                strayShare = Math.clamp(usualShare, strayShare, MAX_STRAY_SHARE);
            }
            if (refusedNow > 0 && isOverloaded()) {
                impose();
            }
        }
    }

    private double longerShare() {
        return refusedLonger.count() / Math.max(1, sentLonger.count());
    }

    /** A trial that has failed goes straight back. While its excess lasted, the other nodes would take that for strays. */
    private void impose() {
        boolean failedTrial = beforeTrialPerS > 0 && sinceSwitchMs < FIRST_TRIAL_MS;
        perS = failedTrial ? beforeTrialPerS : Math.max(LOW_PER_S, sent.perS() - refused.perS());
        beforeTrialPerS = 0;
        sinceSwitchMs = 0;
        seemsFull();
        // Nor may what was refused without the limit pass for strays when it is next lifted.
        usualShare = 0;
        usualCalls = SAMPLE_CALLS;
        reference = null;
        startSample();
    }

    /** Three standard deviations keep a few unlucky calls from counting. */
    private boolean isOverloaded() {
        double share = worseThan(strayShare);
        double expected = share * sentLonger.count();
        return refusedLonger.count() > expected + 3 * Math.sqrt(expected * (1 - share));
    }

    private static double worseThan(double share) {
        return share + (1 - share) * OVERLOAD_SHARE;
    }

    private void adjust(int answeredNow, int refusedNow, double targetShare) {
        double calm = Math.min((double) calmMs / CALM_MS, calmAnswers * targetShare);
        double step = Math.min(STEP_PER_S, perS / 20);
        double grown =
                perS + answeredNow * targetShare * Math.clamp(STEP_PER_S * calm * calm, step, MAX_CALM_STEP_PER_S);
        // A rate that isn't being used says nothing, so it doesn't grow, and a refusal takes it back.
        double provedPerS = 2 * sent.perS() + SAMPLE_CALLS;
        if (refusedNow == 0) {
            perS = Math.max(perS, Math.min(grown, provedPerS));
        } else {
            // More refusals than the limit let calls through are from before it, and say nothing of it.
            double cuts = Math.min(refusedNow, cutsLeft);
            cutsLeft -= cuts;
            perS = Math.max(MIN_PER_S, Math.min(grown, provedPerS) - step * cuts);
            capacityPerS = perS;
        }
    }

    private void sample(int sentNow, int refusedNow) {
        sampleSent += sentNow;
        sampleRefused += refusedNow;
        if (sampleMs < SAMPLE_MS || sampleRefused < SAMPLE_CALLS) {
            return;
        }
        Sample now = new Sample(
                1000.0 * sampleSent / sampleMs, Math.min(1, (double) sampleRefused / Math.max(1, sampleSent)));
        startSample();
        Sample before = reference;
        boolean changed = before == null || now.perS > before.perS || now.refusedShare > worseThan(before.refusedShare);
        boolean compared = before != null && !changed && now.perS <= TRIAL_CUT * before.perS;
        boolean inVain = before != null && compared && !helped(before, now);
        if (inVain && now.refusedShare <= MAX_STRAY_SHARE) {
            lift(now.refusedShare);
        } else if (changed || compared) {
            reference = now;
        }
    }

    /** A gateway that is full takes as many calls a second as before. One with strays refuses the same share. Which is nearer? */
    private static boolean helped(Sample before, Sample now) {
        double shareIfFull = Math.max(0, 1 - (1 - before.refusedShare) * before.perS / now.perS);
        return now.refusedShare < (before.refusedShare + shareIfFull) / 2;
    }

    /** For when the refusals have turned out to be one service's own. */
    void lift() {
        usualShare = 0;
        lift(0);
    }

    private void lift(double share) {
        perS = Double.POSITIVE_INFINITY;
        sinceSwitchMs = 0;
        capacityPerS = perS;
        usualShare = Math.max(usualShare, share);
        strayShare = Math.min(MAX_STRAY_SHARE, usualShare);
        sentLonger.set(0);
        refusedLonger.set(0);
    }

    private void startSample() {
        sampleMs = 0;
        sampleSent = 0;
        sampleRefused = 0;
    }
}

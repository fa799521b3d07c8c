package pay.tessaly.engine.gateway;

/**
 * Whether one node should send new orders to a gateway, if they could go to another. It is a circuit breaker that goes by silence: the
 * gateway has been asked again and again, and for some seconds has answered nothing, or made no authorization. That shows sooner
 * than any call times out. It is only ever a hint, so no promise about money rests on it.
 */
public final class GatewayHealth {
    private static final long MIN_PATIENCE_MS = 2000;

    /** Only an order can show that authorizations work again, so one is let through this long after the last. */
    private static final long TRIAL_EVERY_MS = 2000;

    /** The same while even the probes go unanswered, in case it is only the search that is down. */
    private static final long BLIND_TRIAL_EVERY_MS = 30_000;

    /** A second choice may get no trial for good, so it is believed again once it has been asked for no authorization this long. */
    private static final long DOUBT_LAPSES_MS = 20_000;

    private static final long NEVER = Long.MAX_VALUE;

    /** What one reactor has seen since its last report. */
    static final class Sightings {
        int requests;
        int answers;
        long answerMs;
        int authorizations;
        int authorized;
    }

    /** It counts from the second request, since one may just be lost. */
    private static final class Silence {
        int requests;
        long sinceMs = NEVER;

        void add(int asked, boolean isBroken, long nowMs) {
            requests = isBroken ? 0 : Math.min(2, requests + asked);
            sinceMs = requests < 2 ? NEVER : Math.min(sinceMs, nowMs);
        }
    }

    private final Silence ofAll = new Silence();
    private final Silence ofAuthorizations = new Silence();
    private double answerMs;
    private long lastTrialMs = Long.MIN_VALUE;
    private long lastAuthorizationMs;
    private int recentAnswers;
    private long recentAnswerMs;
    private volatile long latestMeanMs;
    private volatile long downAtMs = NEVER;
    private volatile String fault = "";

    synchronized void report(Sightings seen, long nowMs) {
        // After an outage of everything, the authorizations that it swallowed say nothing.
        boolean isBack = seen.answers > 0 && isSilent(nowMs);
        if (seen.answers > 0) {
            recentAnswers += seen.answers;
            recentAnswerMs += seen.answerMs;
            answerMs += ((double) seen.answerMs / seen.answers - answerMs) / 8;
        }
        if (seen.authorizations > 0 && isHealthy(nowMs)) {
            lastTrialMs = nowMs;
        }
        lastAuthorizationMs = seen.authorizations > 0 ? nowMs : lastAuthorizationMs;
        boolean hasLapsed = seen.answers > 0 && nowMs - lastAuthorizationMs >= DOUBT_LAPSES_MS;
        ofAll.add(seen.requests, seen.answers > 0, nowMs);
        ofAuthorizations.add(seen.authorizations, seen.authorized > 0 || isBack || hasLapsed, nowMs);
        long sinceMs = Math.min(ofAll.sinceMs, ofAuthorizations.sinceMs);
        downAtMs = sinceMs == NEVER ? NEVER : sinceMs + patienceMs();
    }

    /** After this long an answer is overdue. */
    synchronized long patienceMs() {
        return Math.max(MIN_PATIENCE_MS, (long) (2 * answerMs));
    }

    /** Unlike its health, this leaves out authorizations that went unanswered, since only an order could show that they no longer do. */
    public boolean takesPayouts(long nowMs) {
        return fault.isEmpty() && !isSilent(nowMs);
    }

    /** Whether it answers no request at all. */
    public synchronized boolean isSilent(long nowMs) {
        return ofAll.sinceMs <= nowMs - patienceMs();
    }

    public boolean isHealthy(long nowMs) {
        return nowMs < downAtMs && fault.isEmpty();
    }

    /** Whether an order may go there now. If it isn't healthy, that order is its trial. */
    public boolean takesOrder(long nowMs) {
        return isHealthy(nowMs) || (fault.isEmpty() && takeTrial(nowMs));
    }

    private synchronized boolean takeTrial(long nowMs) {
        boolean isDue = isSilent(nowMs)
                ? nowMs - Math.max(lastTrialMs, downAtMs) >= BLIND_TRIAL_EVERY_MS
                : lastTrialMs <= nowMs - TRIAL_EVERY_MS;
        lastTrialMs = isDue ? nowMs : lastTrialMs;
        return isDue;
    }

    /** Whether it has answered nothing since this was last asked. Out of turn, it must also owe an answer. */
    synchronized boolean needsProbe(boolean hasTurn) {
        boolean wasQuiet = recentAnswers == 0;
        if (!wasQuiet) {
            latestMeanMs = recentAnswerMs / recentAnswers;
        }
        recentAnswers = 0;
        recentAnswerMs = 0;
        return wasQuiet && (hasTurn || ofAll.requests > 0);
    }

    /**
     * How long the node's latest answers took, or 0 for a gateway that is never probed. Once orders pass a slow gateway over, no one reactor
     * has enough calls left to learn that.
     */
    long latestMeanMs() {
        return latestMeanMs;
    }

    /** @param found what is wrong with its address or key, or empty */
    void setFault(String found) {
        fault = found;
    }

    /** Why no order may wait for it, or empty. Unlike an outage, that doesn't pass by itself. */
    public String fault() {
        return fault;
    }

    /** Why it isn't healthy, or empty. */
    public String problem(long nowMs) {
        if (!fault.isEmpty() || isHealthy(nowMs)) {
            return fault;
        }
        return isSilent(nowMs) ? "it doesn't answer" : "it makes no authorizations";
    }
}

package pay.tessaly.engine.gateway;

import java.util.List;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.money.saga.OperationRef;

/**
 * How long one reactor waits for the gateway's answer, for each kind of call. It follows the answers' times as TCP's
 * retransmission timer does, and their tail once there are enough of them. When answers stop, only one call in 2 s waits longer, to tell a slow gateway from a silent one.
 * If all did, they would all still be waiting when a silent one came back.
 */
public final class CallTimeouts {
    static final long MIN_MS = 5000;

    /** A call that is lost as an outage ends may need 35 s more to prove its key dead, and must still end within the minute. */
    private static final long MAX_MS = 20_000;

    /** An authorization or a capture proves that at once, if the gateway still has the key. It may wait as long as a request can run. */
    static final long LONGEST_MS = 30_000;

    /** With the usual spread of answers, one in a thousand takes half as long again as one in a hundred. */
    private static final double BEYOND_TAIL = 1.5;

    private static final long TAIL_KEPT_MS = 100;

    private static final int TIMEOUTS_BEFORE_PROBE = 3;

    /** They overlap, since any one of them may be lost, or slower than the longest wait. */
    private static final long PROBE_EVERY_MS = 2000;

    private static final long NEVER = Long.MAX_VALUE;

    private static final class Timer {
        final AnswerTimes times = new AnswerTimes();
        long tailMs;
        long tailDueMs = Long.MIN_VALUE;
        double meanMs;
        double deviationMs;
        int timeoutsInARow;
        long probingSinceMs = NEVER;
        long nextProbeMs = Long.MIN_VALUE;
    }

    private final List<Timer> timers =
            OperationRef.Kind.ALL.stream().map(_ -> new Timer()).toList();

    private final Loop loop;
    private boolean keysOutlastCalls;

    /** What a probe has found, since other kinds are likely as slow. Any kind's answers bring it down, as a rare kind's wouldn't. */
    private double probedMs;

    /** See {@link GatewayHealth#latestMeanMs}. */
    private long nodesMeanMs;

    public CallTimeouts(Loop loop) {
        this.loop = loop;
    }

    void setNodesMeanMs(long meanMs) {
        nodesMeanMs = meanMs;
    }

    void setKeysOutlastCalls(boolean outlast) {
        keysOutlastCalls = outlast;
    }

    /** For a request that is about to be made. */
    public long nextMs(OperationRef.Kind kind) {
        Timer timer = timers.get(kind.ordinal());
        if (timer.timeoutsInARow < TIMEOUTS_BEFORE_PROBE || loop.nowMs() < timer.nextProbeMs) {
            return timeoutMs(kind);
        }
        timer.probingSinceMs = Math.min(timer.probingSinceMs, loop.nowMs());
        timer.nextProbeMs = loop.nowMs() + PROBE_EVERY_MS;
        return mostMs(kind);
    }

    /** After this long, a request counts as unanswered. */
    long timeoutMs(OperationRef.Kind kind) {
        Timer timer = timers.get(kind.ordinal());
        double meanMs = Math.max(timer.meanMs, Math.max(probedMs, (double) nodesMeanMs));
        // Giving up on a slow answer costs a look-up that is as slow, so kinds that have the time wait three means.
        double leastSpareMs = mostMs(kind) > MAX_MS ? 2 * meanMs : meanMs;
        double byMeanMs = meanMs + Math.max(leastSpareMs, 4 * timer.deviationMs);
        return Math.clamp((long) Math.max(byMeanMs, BEYOND_TAIL * (double) tailMs(timer)), MIN_MS, mostMs(kind));
    }

    private long tailMs(Timer timer) {
        long nowMs = loop.recentMs();
        if (nowMs >= timer.tailDueMs) {
            timer.tailDueMs = nowMs + TAIL_KEPT_MS;
            timer.tailMs = timer.times.tailMs(nowMs);
        }
        return timer.tailMs;
    }

    private long mostMs(OperationRef.Kind kind) {
        boolean reversible = kind == OperationRef.Kind.AUTHORIZATION || kind == OperationRef.Kind.CAPTURE;
        return reversible && keysOutlastCalls ? LONGEST_MS : MAX_MS;
    }

    /** @param first a replay or a read may be quick where the operation is slow, so only a first request can shorten the wait */
    void answered(OperationRef.Kind kind, long askedMs, boolean first) {
        Timer timer = timers.get(kind.ordinal());
        long tookMs = Math.max(0, loop.recentMs() - askedMs);
        if (askedMs >= timer.probingSinceMs && tookMs > timeoutMs(kind)) {
            // Probes are too few to move an average. One that is late among prompt answers was only held up.
            timer.meanMs = tookMs;
            probedMs = tookMs;
        } else {
            sample(timer, tookMs, first);
        }
        if (first) {
            timer.times.answered(tookMs, askedMs + tookMs);
            probedMs = Math.min(probedMs, probedMs + (tookMs - probedMs) / 8);
        }
        if (first || tookMs >= MIN_MS) {
            timer.timeoutsInARow = 0;
            timer.probingSinceMs = NEVER;
        }
    }

    private static void sample(Timer timer, long tookMs, boolean mayShorten) {
        if (mayShorten || tookMs > timer.meanMs) {
            timer.deviationMs += (Math.abs(tookMs - timer.meanMs) - timer.deviationMs) / 4;
            timer.meanMs += (tookMs - timer.meanMs) / 8;
        }
    }

    /** A call that we gave up on is still running at the gateway, so it takes at least that long. */
    void outlasted(OperationRef.Kind kind) {
        sample(timers.get(kind.ordinal()), timeoutMs(kind), false);
    }

    /** A first copy's request has ended with no answer, early or late. */
    void lost(OperationRef.Kind kind) {
        timers.get(kind.ordinal()).times.lost(loop.recentMs());
    }

    /** A call that fails at once, as on a refused connection, says nothing of slowness. */
    void unanswered(OperationRef.Kind kind, long tookMs) {
        Timer timer = timers.get(kind.ordinal());
        if (tookMs > MIN_MS / 2 && timer.timeoutsInARow < TIMEOUTS_BEFORE_PROBE) {
            timer.timeoutsInARow++;
        }
    }
}

package pay.tessaly.engine.gateway;

import java.util.List;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.money.saga.OperationRef;

/**
 * How long one reactor waits for the gateway's answer, for each kind of call. It follows the answers' times as TCP's
 * retransmission timer does. When answers stop, one call at a time waits longer, to tell a slow gateway from a silent one.
 * If all did, they would all still be waiting when a silent one came back.
 */
public final class CallTimeouts {
    private static final long MIN_MS = 5000;

    /** A call that is lost as an outage ends may need 35 s more to prove its key dead, and must still end within the minute. */
    private static final long MAX_MS = 20_000;

    private static final int TIMEOUTS_BEFORE_PROBE = 3;

    private static final class Timer {
        double meanMs;
        double deviationMs;
        int timeoutsInARow;
        long probeStartMs;
        long probeEndMs = Long.MIN_VALUE;

        long timeoutMs() {
            return Math.clamp((long) (meanMs + Math.max(meanMs, 4 * deviationMs)), MIN_MS, MAX_MS);
        }
    }

    private final List<Timer> timers =
            OperationRef.Kind.ALL.stream().map(_ -> new Timer()).toList();

    private final Loop loop;

    public CallTimeouts(Loop loop) {
        this.loop = loop;
    }

    /** For a request that is about to be made. */
    public long nextMs(OperationRef.Kind kind) {
        Timer timer = timers.get(kind.ordinal());
        if (timer.timeoutsInARow < TIMEOUTS_BEFORE_PROBE || loop.nowMs() < timer.probeEndMs) {
            return timer.timeoutMs();
        }
        long probeMs = Math.min(MAX_MS, timer.timeoutMs() * timer.timeoutsInARow);
        timer.probeStartMs = loop.nowMs();
        timer.probeEndMs = loop.nowMs() + probeMs;
        return probeMs;
    }

    /** @param first a replay or a read may be quick where the operation is slow, so only a first request can shorten the wait */
    void answered(OperationRef.Kind kind, long tookMs, boolean first) {
        Timer timer = timers.get(kind.ordinal());
        if (tookMs > timer.timeoutMs()) {
            // Only a probe waits so long, and probes are too few to move an average. Other kinds are likely as slow.
            timers.forEach(each -> each.meanMs = Math.max(each.meanMs, (double) tookMs));
        } else if (first || tookMs > timer.meanMs) {
            timer.deviationMs += (Math.abs(tookMs - timer.meanMs) - timer.deviationMs) / 4;
            timer.meanMs += (tookMs - timer.meanMs) / 8;
        }
        if (first || tookMs >= MIN_MS) {
            timer.timeoutsInARow = 0;
        }
    }

    /** A call that we gave up on is still running at the gateway, so it takes at least that long. */
    void outlasted(OperationRef.Kind kind) {
        answered(kind, timers.get(kind.ordinal()).timeoutMs(), false);
    }

    /** A probe that is answered at once, as a replay may be, lets the next one go. */
    void ended(OperationRef.Kind kind, long askedMs) {
        Timer timer = timers.get(kind.ordinal());
        if (askedMs == timer.probeStartMs && loop.nowMs() - askedMs < MIN_MS / 2) {
            timer.probeEndMs = Long.MIN_VALUE;
        }
    }

    /** A call that fails at once, as on a refused connection, says nothing of slowness. */
    void unanswered(OperationRef.Kind kind, long tookMs) {
        Timer timer = timers.get(kind.ordinal());
        if (tookMs > MIN_MS / 2 && timer.timeoutsInARow < MAX_MS / MIN_MS) {
            timer.timeoutsInARow++;
        }
    }
}

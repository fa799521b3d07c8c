package pay.tessaly.server.gateway;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.server.metrics.Meters;
import pay.tessaly.server.metrics.Metric;
import pay.tessaly.server.metrics.Readings;

/**
 * Where all of one lane's gateway calls queue. It keeps them within the gateway's rate, puts work that is under way
 * before new checkouts, and says when to take no more on.
 */
public final class GatewayDesk {
    /** Keys that are forgotten sooner leave no time in which a request can safely be sent. */
    public static final long MIN_KEY_TTL_MS = 40_000;

    /** An authorization brings about this many calls with it, its own included. */
    private static final int CALLS_PER_CHECKOUT = 5;

    private static final long DRAIN_MS = 5;
    private static final double MAX_QUEUE_S = 2;

    /** While calls go unanswered, the backlog is kept to what the gateway has shown that it can do in this time. */
    private static final double MAX_BACKLOG_S = 12;

    private static final int MIN_BACKLOG_CALLS = 50;
    private static final long TROUBLE_MS = 10_000;
    private static final double PEAK_KEPT_PER_S = 0.99;

    private final Loop loop;
    private final Gateway gateway;
    private final LongSupplier agreedKeyTtlMs;
    private final long openedMs;
    private final Meters meters;
    private final Set<Resolution> unknown = new HashSet<>();
    private final RateLimit limit = new RateLimit();
    private final ArrayDeque<Resolution> underWay = new ArrayDeque<>();
    private final ArrayDeque<Resolution> newWork = new ArrayDeque<>();
    private long safeWindowMs;
    private boolean draining;
    private long troubleUntilMs = Long.MIN_VALUE;
    private int owedCalls;
    private int settledThisSecond;
    private double peakSettledPerS;
    private int open;

    public GatewayDesk(Loop loop, Gateway gateway, LongSupplier agreedKeyTtlMs, Meters meters) {
        this.meters = meters;
        meters.watch(this::measure);
        this.loop = loop;
        openedMs = loop.nowMs();
        this.gateway = gateway;
        this.agreedKeyTtlMs = agreedKeyTtlMs;
        safeWindowMs = gateway.profile().replayWindowMs(agreedKeyTtlMs.getAsLong());
        loop.every(1000, this::onSecond);
    }

    public Meters meters() {
        return meters;
    }

    private void measure(Readings readings) {
        long wallMs = loop.wallMs();
        readings.add(Metric.OPEN_GATEWAY_CALLS, open);
        readings.add(Metric.UNKNOWN_OUTCOMES, unknown.size());
        readings.add(
                Metric.UNKNOWN_OUTCOME_AGE,
                unknown.stream()
                        .mapToLong(each -> wallMs - each.call().sinceMs())
                        .reduce(0, Math::max));
    }

    /** Why no new work should be accepted now, or null. */
    public @Nullable String whyFull() {
        if (underWay.size() + newWork.size() * CALLS_PER_CHECKOUT > limit.callsPerSecond() * MAX_QUEUE_S) {
            return "the card gateway is at its rate limit";
        }
        if (owedCalls > MIN_BACKLOG_CALLS + peakSettledPerS * MAX_BACKLOG_S && loop.nowMs() < troubleUntilMs) {
            return "the card gateway isn't answering, and open payments come first";
        }
        return null;
    }

    /** Whether calls are waiting for the gateway's rate limit. */
    public boolean hasQueue() {
        return !underWay.isEmpty() || !newWork.isEmpty();
    }

    public Gateway gateway() {
        return gateway;
    }

    /** Whether a search that starts now shows all that was asked for before this node started, as by a lost cluster. */
    public boolean seesAllSentBeforeItOpened() {
        return loop.nowMs() >= openedMs + gateway.profile().untilVisibleMs();
    }

    long safeWindowMs() {
        return safeWindowMs;
    }

    void enqueue(Resolution resolution) {
        (resolution.isNewWork() ? newWork : underWay).add(resolution);
        drain();
    }

    private void drain() {
        while (!underWay.isEmpty() || !newWork.isEmpty()) {
            if (limit.isOn() && !limit.allows(loop.nowMs())) {
                drainLater();
                return;
            }
            if ((underWay.isEmpty() ? newWork : underWay).remove().proceed()) {
                limit.onSent();
            }
        }
    }

    private void drainLater() {
        if (!draining) {
            draining = true;
            loop.schedule(DRAIN_MS, () -> {
                draining = false;
                drain();
            });
        }
    }

    void observe(Sighting sighting, long askedMs) {
        meters.called(sighting.result(), loop.nowMs() - askedMs);
        if (sighting instanceof Sighting.Throttled) {
            limit.onThrottled(loop.nowMs());
        } else if (sighting == Sighting.Nothing.NO_ANSWER) {
            troubleUntilMs = loop.nowMs() + TROUBLE_MS;
        } else if (limit.isOn() && sighting != Sighting.Nothing.STILL_RUNNING) {
            limit.onAnswered(loop.nowMs());
        }
    }

    void opened(Resolution resolution) {
        open++;
        owedCalls += weight(resolution);
    }

    void becameUnknown(Resolution resolution) {
        unknown.add(resolution);
        meters.log().unknown(resolution.call().ref());
    }

    void closed(Resolution resolution, boolean settled, boolean wasUnknown) {
        open--;
        owedCalls -= weight(resolution);
        settledThisSecond += settled ? 1 : 0;
        if (wasUnknown) {
            unknown.remove(resolution);
        }
    }

    private static int weight(Resolution resolution) {
        return resolution.isAuthorization() ? CALLS_PER_CHECKOUT : 1;
    }

    private void onSecond() {
        safeWindowMs = gateway.profile().replayWindowMs(agreedKeyTtlMs.getAsLong());
        peakSettledPerS = Math.max(peakSettledPerS * PEAK_KEPT_PER_S, settledThisSecond);
        settledThisSecond = 0;
        limit.onSecond(loop.nowMs());
    }
}

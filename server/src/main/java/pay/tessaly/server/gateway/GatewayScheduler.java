package pay.tessaly.server.gateway;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.server.admission.CallCounts;
import pay.tessaly.server.admission.CallCounts.State;
import pay.tessaly.server.admission.GatewayCapacity;
import pay.tessaly.server.admission.Priority;
import pay.tessaly.server.json.Json;
import pay.tessaly.server.metrics.Meters;
import pay.tessaly.server.metrics.Metric;
import pay.tessaly.server.metrics.Readings;

/**
 * All of one lane's gateway calls pass here. It sends each at once or queues it for the node's {@link GatewayCapacity}, and
 * tells that what became of them.
 */
public final class GatewayScheduler {
    /** Keys that are forgotten sooner leave no time in which a request can safely be sent. */
    public static final long MIN_KEY_TTL_MS = 40_000;

    /** The lanes take a lock once in this time, and not once a call. */
    private static final long REPORT_MS = 20;

    private final Loop loop;
    private final Gateway gateway;
    private final GatewayCapacity capacity;
    private final CallTimeouts timeouts;
    private final Meters meters;
    private final Set<Resolution> unknown = new HashSet<>();
    private final Set<Resolution> polled = new HashSet<>();
    private CallCounts counts = new CallCounts();
    private boolean reportDue;
    private long safeWindowMs;
    private int open;
    private long authorized;
    private long declined;

    /** @param timeouts those that {@code gateway} uses */
    public GatewayScheduler(
            Loop loop,
            Gateway gateway,
            GatewayCapacity capacity,
            CallTimeouts timeouts,
            LongSupplier agreedKeyTtlMs,
            Meters meters) {
        this.loop = loop;
        this.gateway = gateway;
        this.capacity = capacity;
        this.timeouts = timeouts;
        this.meters = meters;
        meters.watch(this::measure);
        safeWindowMs = gateway.profile().replayWindowMs(agreedKeyTtlMs.getAsLong());
        loop.every(1000, () -> safeWindowMs = gateway.profile().replayWindowMs(agreedKeyTtlMs.getAsLong()));
    }

    public Meters meters() {
        return meters;
    }

    public Gateway gateway() {
        return gateway;
    }

    public GatewayCapacity capacity() {
        return capacity;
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
        long[] oldestMs = new long[OperationRef.Kind.ALL.size()];
        for (Resolution each : polled) {
            int kind = each.kind.ordinal();
            oldestMs[kind] = Math.max(oldestMs[kind], wallMs - each.call().sinceMs());
        }
        OperationRef.Kind.ALL.forEach(
                kind -> readings.add(Metric.PENDING_OPERATION_AGE, oldestMs[kind.ordinal()], Json.name(kind)));
        readings.add(Metric.AUTHORIZATIONS, authorized, "succeeded");
        readings.add(Metric.AUTHORIZATIONS, declined, "declined");
    }

    long safeWindowMs() {
        return safeWindowMs;
    }

    void enqueue(Resolution resolution) {
        Priority priority = resolution.priority();
        if (capacity.mustQueue(priority)) {
            capacity.enqueue(priority, loop, () -> send(resolution));
        } else {
            send(resolution);
        }
    }

    private void send(Resolution resolution) {
        if (resolution.proceed()) {
            counts().sent();
        } else {
            counts().unsent();
        }
    }

    /** @param first whether it answers the call's first request */
    void observe(Resolution resolution, Sighting sighting, long askedMs, boolean first) {
        long tookMs = loop.nowMs() - askedMs;
        meters.called(sighting.result(), tookMs);
        timeouts.ended(resolution.kind, askedMs);
        if (sighting instanceof Sighting.Throttled) {
            counts().refused();
        } else if (sighting == Sighting.Nothing.NO_ANSWER) {
            timeouts.unanswered(resolution.kind, tookMs);
            move(resolution, resolution.isPending() ? State.WAITING : State.OVERDUE);
        } else if (sighting == Sighting.Nothing.STILL_RUNNING) {
            if (resolution.state == State.OVERDUE) {
                timeouts.outlasted(resolution.kind);
            }
            move(resolution, State.WAITING);
        } else {
            timeouts.answered(resolution.kind, tookMs, first);
            counts().answered(tookMs);
            if (!(sighting instanceof Sighting.Decided decided)) {
                move(resolution, State.WAITING);
            } else if (resolution.kind == OperationRef.Kind.AUTHORIZATION) {
                authorized += decided.succeeded() ? 1 : 0;
                declined += decided.succeeded() ? 0 : 1;
            }
        }
    }

    /** For a request that belongs to no open call, and that its maker paces. */
    void observeUnqueued(Sighting sighting, long askedMs) {
        meters.called(sighting.result(), loop.nowMs() - askedMs);
        counts().sent();
        if (sighting instanceof Sighting.Throttled) {
            counts().refused();
        }
    }

    private void move(Resolution resolution, State to) {
        if (!resolution.isOver()) {
            counts().moved(Priority.of(resolution.kind), resolution.state, to);
            resolution.state = to;
        }
    }

    void opened(Resolution resolution) {
        open++;
        counts().opened(Priority.of(resolution.kind));
        if (resolution.isPending()) {
            move(resolution, State.WAITING);
        }
    }

    void becameUnknown(Resolution resolution) {
        unknown.add(resolution);
        meters.log().unknown(resolution.call().ref());
    }

    void stayedPending(Resolution resolution) {
        polled.add(resolution);
    }

    void closed(Resolution resolution, boolean settled, boolean wasUnknown) {
        open--;
        counts().closed(Priority.of(resolution.kind), resolution.state, settled);
        if (wasUnknown) {
            unknown.remove(resolution);
        }
        if (resolution.isPending()) {
            polled.remove(resolution);
        }
    }

    /** They are reported soon. */
    private CallCounts counts() {
        if (!reportDue) {
            reportDue = true;
            loop.schedule(REPORT_MS, this::report);
        }
        return counts;
    }

    private void report() {
        reportDue = false;
        capacity.report(counts, loop.nowMs());
        counts = new CallCounts();
    }
}

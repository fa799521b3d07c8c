package pay.tessaly.engine.metrics;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.trace.SpanLog;
import pay.tessaly.engine.trace.Tracer;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.Saga;

/** One reactor's counters. Only that reactor touches them, so counting is a plain increment. */
public final class Meters {
    /** A cause may name a shard, so there can be a few for each. */
    private static final int MAX_CAUSES = 4096;

    private static final Pattern SHARD_NUMBER = Pattern.compile("shard [0-9]+");

    public enum CallResult {
        SUCCEEDED,
        DECLINED,
        PENDING,
        NOT_FOUND,
        ERROR,
        THROTTLED,
        NO_ANSWER,
        REJECTED,
        MISMATCH
    }

    /** The counters of one route. */
    public static final class RouteMeter {
        private final Int2LongOpenHashMap byStatus = new Int2LongOpenHashMap();
        private final Times times = new Times();

        public void answered(int status) {
            byStatus.addTo(status, 1);
        }

        public void took(long durationMs) {
            times.add(durationMs);
        }
    }

    private record Refusal(int status, String cause) {}

    private final EventLog log;
    private final Tracer tracer;
    private final Map<List<String>, RouteMeter> routes = new LinkedHashMap<>();
    private final Map<Refusal, Long> refusals = new LinkedHashMap<>();
    private final long[] checkouts = new long[Checkout.Reason.values().length];

    private final StepMeters steps = new StepMeters();
    private final Set<Consumer<Readings>> gauges = new LinkedHashSet<>();

    public Meters(Loop loop, SpanLog spans) {
        tracer = new Tracer(loop, spans);
        log = new EventLog(loop);
        // Prometheus misses the first rise of a series that didn't exist before.
        refusals.put(new Refusal(503, "other"), 0L);
    }

    public EventLog log() {
        return log;
    }

    public Tracer tracer() {
        return tracer;
    }

    public StepMeters steps() {
        return steps;
    }

    public RouteMeter route(String method, String path) {
        return routes.computeIfAbsent(List.of(method, path), _ -> new RouteMeter());
    }

    public void refused(int status, String cause) {
        Refusal refusal = new Refusal(status, cause);
        boolean fits = refusals.size() < MAX_CAUSES || refusals.containsKey(refusal);
        refusals.merge(fits ? refusal : new Refusal(status, "other"), 1L, Long::sum);
    }

    public void finished(Saga saga) {
        if (saga instanceof Checkout checkout) {
            checkouts[checkout.reason().ordinal()]++;
        }
        log.finished(saga);
    }

    /** The gauge is called on this reactor at every reading, until the task that this returns is run. */
    public Runnable watch(Consumer<Readings> gauge) {
        gauges.add(gauge);
        return () -> gauges.remove(gauge);
    }

    /** Must be called on this reactor. */
    public void addTo(Readings readings) {
        routes.forEach((labels, meter) -> {
            meter.byStatus.forEach((status, count) ->
                    readings.add(Metric.HTTP_REQUESTS, count, labels.get(0), labels.get(1), Integer.toString(status)));
            if (!meter.byStatus.isEmpty()) {
                readings.add(Metric.HTTP_REQUEST_DURATION, labels, meter.times.cells);
            }
        });
        refusals.forEach((refusal, count) -> readings.add(
                Metric.REFUSALS,
                count,
                Integer.toString(refusal.status),
                SHARD_NUMBER.matcher(refusal.cause).replaceAll("a shard")));
        for (Checkout.Reason reason : Checkout.Reason.values()) {
            readings.add(
                    Metric.CHECKOUTS,
                    checkouts[reason.ordinal()],
                    reason == Checkout.Reason.NONE ? "completed" : Json.name(reason));
        }

        steps.addTo(readings);
        gauges.forEach(gauge -> gauge.accept(readings));
    }
}

package pay.tessaly.api.console;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.engine.metrics.Times;
import pay.tessaly.engine.shard.Intake;

/** The overview as JSON. Its readings come from {@link Rates}. */
record OverviewView(
        long wallMs,
        Placement placement,
        Placement saved,
        List<String> answered,
        Readings readings,
        Overview.Books books) {
    private static final String CHECKOUT = "/v1/checkouts/{id}";
    private static final Set<String> FAILED_CALLS = Set.of("error", "throttled", "no_answer", "rejected", "mismatch");
    private static final Set<String> BEHIND =
            Set.of("loading", "waiting_for_peers", "halted", "catching_up", "no_leader", "short");
    private static final double DEGRADED_FROM = 0.02;
    private static final double DOWN_FROM = 0.9;

    /** One failure in the shortest window is 2 a second. With no more than that, a share of the calls says nothing. */
    private static final double STRAY_FAILURES_PER_S = 2;

    private static final int STRAY_UNKNOWN_OUTCOMES = 2;
    private static final long STRAY_UNKNOWN_FOR_MS = 10_000;

    void write(JsonBuffer json) {
        json.writeStringProperty("at", Json.time(wallMs)).writeStringProperty("books", Json.name(books));
        json.writePOJOProperty(
                "paused",
                Arrays.stream(Intake.values())
                        .filter(kind -> kind.isPaused(saved))
                        .map(Json::name)
                        .toList());
        object(json, "cluster", () -> cluster(json));
        object(json, "checkouts", () -> checkouts(json));
        object(json, "requests", () -> requests(json));
        object(json, "gateway", () -> gateway(json, false));
        GatewayRoster roster = GatewayRoster.of(placement);
        Json.objects(json, "gateways", roster.all(), each -> {
            json.writeStringProperty("name", each.name()).writeStringProperty("state", Json.name(each.state()));
            json.writeBooleanProperty("takes_plain_orders", each.place() < roster.founded());
            Readings own = roster.count() == 1 ? readings : readings.withLabel("gateway", each.name());
            new OverviewView(wallMs, placement, saved, answered, own, books)
                    .gateway(json, roster.count() > 1 && own.total(Metric.GATEWAY_UNHEALTHY) > 0);
        });
        if (!readings.series(Metric.ARCHIVE_ON).isEmpty()) {
            object(json, "archive", () -> archive(json));
        }
        object(
                json,
                "unknown_outcomes",
                () -> json.writeNumberProperty("count", readings.total(Metric.UNKNOWN_OUTCOMES))
                        .writeNumberProperty("oldest_ms", readings.total(Metric.UNKNOWN_OUTCOME_AGE)));
        object(
                json,
                "outbox",
                () -> json.writeNumberProperty("entries", readings.total(Metric.OUTBOX_ENTRIES))
                        .writeNumberProperty("lag_ms", readings.total(Metric.OUTBOX_LAG)));
    }

    private void archive(JsonBuffer json) {
        ArchiveSetting setting = ArchiveSetting.of(placement);
        json.writeBooleanProperty("wait", setting != null && setting.stage().waits());
        json.writeNumberProperty("lag_ms", readings.total(Metric.ARCHIVE_LAG));
        if (!readings.series(Metric.ARCHIVE_CUT_AGE).isEmpty()) {
            json.writeNumberProperty("cut_age_ms", readings.total(Metric.ARCHIVE_CUT_AGE));
        }
    }

    private void cluster(JsonBuffer json) {
        Set<String> present = Set.copyOf(answered);
        json.writeNumberProperty("nodes", placement.members().size())
                .writePOJOProperty(
                        "silent_nodes",
                        placement.members().stream()
                                .map(Member::name)
                                .filter(name -> !present.contains(name))
                                .toList())
                .writeNumberProperty("impaired_nodes", readings.total(Metric.NODE_IMPAIRED))
                .writePOJOProperty(
                        "failing_checks",
                        readings.series(Metric.HEALTH_CHECK_FAILING).entrySet().stream()
                                .filter(each -> each.getValue()[0] > 0)
                                .map(each -> each.getKey().getFirst())
                                .sorted()
                                .toList())
                .writeNumberProperty("shards", placement.shards().size())
                .writeNumberProperty("leaderless_shards", leaderlessShards())
                .writeNumberProperty(
                        "replicas_behind", sum(Metric.REPLICAS, labels -> BEHIND.contains(labels.getFirst())));
    }

    /** A node that has been out of touch knows of no leaders, though its peers say that they lead. */
    private long leaderlessShards() {
        long unclaimed = placement.shards().size() - sum(Metric.SHARDS_LED, _ -> true);
        return Math.clamp(unclaimed, 0, readings.total(Metric.LEADERLESS_SHARDS));
    }

    private void checkouts(JsonBuffer json) {
        json.writeNumberProperty("open", readings.total(Metric.OPEN_CHECKOUTS))
                .writeNumberProperty("waiting", readings.total(Metric.PARKED_HOLDS))
                .writeNumberProperty(
                        "accepted_per_s",
                        rate(
                                Metric.HTTP_REQUESTS,
                                labels -> isCheckout("PUT", labels)
                                        && labels.getLast().startsWith("2")));
        rates(json, "finished_per_s", Metric.CHECKOUTS);
        latency(json, "finish_ms", Metric.CHECKOUT_DURATION, _ -> true);
    }

    private void requests(JsonBuffer json) {
        json.writeNumberProperty("per_s", rate(Metric.HTTP_REQUESTS, _ -> true))
                .writeNumberProperty("refused_per_s", rate(Metric.REFUSALS, _ -> true));
        latency(json, "submit_ms", Metric.HTTP_REQUEST_DURATION, labels -> isCheckout("PUT", labels));
        latency(json, "read_ms", Metric.HTTP_REQUEST_DURATION, labels -> isCheckout("GET", labels));
        Json.objects(
                json,
                "refusals",
                readings.series(Metric.REFUSALS).entrySet(),
                each -> json.writeNumberProperty(
                                "status", Integer.parseInt(each.getKey().getFirst()))
                        .writeStringProperty("cause", each.getKey().getLast())
                        .writeNumberProperty("per_s", perSecond(each.getValue()[0])));
    }

    /** @param isPassedOver it then gets no calls that could fail */
    private void gateway(JsonBuffer json, boolean isPassedOver) {
        double calls = rate(Metric.GATEWAY_CALLS, _ -> true);
        double failed = rate(Metric.GATEWAY_CALLS, labels -> FAILED_CALLS.contains(labels.getFirst()));
        json.writeStringProperty("health", isPassedOver ? "down" : health(calls, failed))
                .writeNumberProperty("open_calls", readings.total(Metric.OPEN_GATEWAY_CALLS))
                .writeNumberProperty("unknown_outcomes", readings.total(Metric.UNKNOWN_OUTCOMES))
                .writeNumberProperty("calls_per_s", calls)
                .writeNumberProperty("failed_per_s", failed);
        rates(json, "results_per_s", Metric.GATEWAY_CALLS);
        latency(json, "latency_ms", Metric.GATEWAY_CALL_DURATION, _ -> true);
    }

    private String health(double calls, double failed) {
        if (failed <= STRAY_FAILURES_PER_S
                && readings.total(Metric.UNKNOWN_OUTCOMES) <= STRAY_UNKNOWN_OUTCOMES
                && readings.total(Metric.UNKNOWN_OUTCOME_AGE) <= STRAY_UNKNOWN_FOR_MS) {
            return calls == 0 && readings.total(Metric.OPEN_GATEWAY_CALLS) == 0 ? "idle" : "healthy";
        }
        // This also holds while no call ends at all, as between the timeouts of an outage.
        if (failed >= calls * DOWN_FROM) {
            return "down";
        }
        return failed >= calls * DEGRADED_FROM ? "degraded" : "healthy";
    }

    /** Left out if nothing was timed. */
    private void latency(JsonBuffer json, String name, Metric metric, Predicate<List<String>> wanted) {
        readings.series(metric).entrySet().stream()
                .filter(each -> wanted.test(each.getKey()))
                .map(Map.Entry::getValue)
                .reduce((one, other) -> IntStream.range(0, one.length)
                        .mapToLong(cell -> one[cell] + other[cell])
                        .toArray())
                .filter(cells -> Arrays.stream(cells).anyMatch(cell -> cell > 0))
                .ifPresent(cells -> object(
                        json,
                        name,
                        () -> json.writeNumberProperty("p50", Times.quantileMs(cells, 0.5))
                                .writeNumberProperty("p99", Times.quantileMs(cells, 0.99))));
    }

    private void rates(JsonBuffer json, String name, Metric metric) {
        object(
                json,
                name,
                () -> readings.series(metric).keySet().stream()
                        .map(List::getFirst)
                        .distinct()
                        .forEach(first -> json.writeNumberProperty(
                                first, rate(metric, labels -> labels.getFirst().equals(first)))));
    }

    private double rate(Metric metric, Predicate<List<String>> wanted) {
        return perSecond(sum(metric, wanted));
    }

    private long sum(Metric metric, Predicate<List<String>> wanted) {
        return readings.series(metric).entrySet().stream()
                .filter(each -> wanted.test(each.getKey()))
                .mapToLong(each -> each.getValue()[0])
                .sum();
    }

    private static boolean isCheckout(String method, List<String> labels) {
        return labels.get(0).equals(method) && labels.get(1).equals(CHECKOUT);
    }

    private static double perSecond(long perPeriod) {
        return perPeriod * 1000.0 / Rates.PERIOD_MS;
    }

    private static void object(JsonBuffer json, String name, Runnable fields) {
        json.writeObjectPropertyStart(name);
        fields.run();
        json.writeEndObject();
    }
}

package pay.tessaly.simulation.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Plants breaks, draws {@link LateFacts} and resolves breaks while nodes fail. In the end the breaks are exactly
 * those planted, each late fact is booked once, and the clearing account equals the feed.
 */
public final class Discrepancies implements Scenario {
    private static final JsonMapper JSON = new JsonMapper();
    private static final String BREAKS = "/v1/reconciliation/breaks";
    private static final Map<String, String> CAUSES = new TreeMap<>(Map.of(
            "left_out",
            "missing_at_gateway",
            "extra",
            "missing_in_ledger",
            "duplicate",
            "duplicate",
            "wrong_amount",
            "wrong_amount",
            "wrong_currency",
            "wrong_currency"));

    private final World world;
    private final Timeline time;
    private final LateFacts lateFacts;
    private final boolean plantsBreaks;

    public Discrepancies(World world) {
        this(world, true);
    }

    /** The feed is then true, so the checks of payments can be used beside it. */
    public static Discrepancies ofLateFactsAlone(World world) {
        return new Discrepancies(world, false);
    }

    private Discrepancies(World world, boolean plantsBreaks) {
        this.world = world;
        this.plantsBreaks = plantsBreaks;
        time = world.time();
        if (plantsBreaks) {
            time.repeat(2500, world::isFaulty, this::plantBreak);
        }
        lateFacts = new LateFacts(world);
        time.repeat(
                3000,
                world::isFaulty,
                () -> world.client()
                        .call(
                                "GET",
                                BREAKS + "?limit=1",
                                "",
                                reply -> reply.body()
                                        .path("breaks")
                                        .forEach(found -> world.client()
                                                .call("POST", resolvePath(found), resolution(found), _ -> {}))));
    }

    /** The ids of the operations that have failed so far. The true record has them as declined. */
    public Set<String> failedLate() {
        return lateFacts.failed();
    }

    private void plantBreak() {
        world.gateway()
                .control("POST", "/sim/breaks", "{\"kinds\": [\"" + time.any(List.copyOf(CAUSES.keySet())) + "\"]}");
    }

    private static String resolvePath(JsonNode found) {
        return BREAKS + '/' + found.path("id").asString() + "/resolve";
    }

    private String resolution(JsonNode found) {
        String direction = found.path("type").asString().equals("unknown")
                ? "\"direction\": \"" + (found.at("/gateway/amount").asLong() > 0 ? "in" : "out") + "\", "
                : "";
        return '{' + direction + "\"note\": \"seen\", \"resolution\": \""
                + (found.has("seller") && time.chance(0.5) ? "seller" : "write_off") + "\"}";
    }

    @Override
    public void inspect() {
        Violation.unless(time.passUntil(world.gateway()::isIdle, 120_000), "the gateway never came to rest");
        lateFacts.awaitFailures();
        awaitRest();
        JsonNode planted = JSON.readTree(
                        world.gateway().control("GET", "/sim/breaks", "").body())
                .path("planted");
        List<JsonNode> breaks = Trade.readAll(world, BREAKS + "?status=all&limit=3&after=", "", "breaks");
        List<String> found = breaks.stream()
                .filter(each -> !LateFacts.isAboutLeg(each))
                .map(each -> each.path("cause").asString()
                        + ' '
                        + each.path("gateway_operation").asString())
                .sorted()
                .toList();
        List<String> expected = Stream.concat(
                        planted.valueStream()
                                .map(each -> CAUSES.get(each.path("kind").asString())
                                        + ' '
                                        + each.path("operation").asString()),
                        lateFacts.unknownRows().map(row -> "unknown_row " + row.id()))
                .sorted()
                .toList();
        Violation.unless(found.equals(expected), "the breaks should be %s, but are %s", expected, found);
        breaks.forEach(each -> time.count("break: " + each.path("cause").asString(), 1));
        lateFacts.checkLegBreaks(breaks.stream().filter(LateFacts::isAboutLeg).toList());
        lateFacts.checkEntries();
        if (!plantsBreaks) {
            // The suites that plant breaks also run release 0.3, which doesn't.
            lateFacts.checkReversalsAreRepeated(breaks);
        }
        checkMetrics(Trade.readAll(world, BREAKS + "?after=", "", "breaks").size());
        for (JsonNode open : Trade.readAll(world, BREAKS + "?after=", "", "breaks")) {
            Reply reply = world.client().await("POST", resolvePath(open), resolution(open));
            Violation.unless(reply.isSuccess() || reply.status() == 409, "a break can't be resolved: %s", reply);
        }
        JsonNode status = awaitRest();
        checkPosition(status);
        Map<String, Long> feed = feedTotals();
        status.path("currencies")
                .forEach(row -> feed.putIfAbsent(row.path("currency").asString(), 0L));
        Violation.unless(
                status.path("totals_match").asBoolean()
                        && status.path("open_breaks").asInt() == 0,
                "it doesn't reconcile: %s",
                status);
        status.path("currencies")
                .forEach(row ->
                        Violation.unless(row.path("suspense").asLong() == 0, "suspense isn't empty: %s", status));
        feed.forEach((currency, total) -> {
            long clearing = -world.client()
                    .get("/v1/accounts/gateway:clearing?currency=" + currency)
                    .path("balance")
                    .asLong();
            Violation.unless(clearing == total, "the feed has %d %s, but clearing has %d", total, currency, clearing);
        });
    }

    private JsonNode awaitRest() {
        long startMs = time.nowMs();
        while (true) {
            long elapsedMs = time.nowMs() - startMs;
            JsonNode status = world.client().get("/v1/reconciliation");
            // A new leader sums the feed again, from the last position that was saved.
            boolean isSummed = feedIn(status).path("balances_up_to").asLong(Long.MAX_VALUE)
                    >= feedIn(status).path("position").asLong();
            if (status.path("at_rest").asBoolean()
                    && isSummed
                    && status.path("lag_ms").asLong(Long.MAX_VALUE) < elapsedMs) {
                return status;
            }
            Violation.unless(elapsedMs < 60_000, "reconciliation doesn't come to rest: %s", status);
            time.passMs(1000);
        }
    }

    private Map<String, Long> feedTotals() {
        return world.gateway()
                .settlements()
                .lines()
                .skip(1)
                .map(line -> line.split(","))
                .collect(Collectors.toMap(
                        row -> row[5],
                        row -> Long.parseLong(row[6]) * LateFacts.sign(row[2]),
                        Long::sum,
                        TreeMap::new));
    }

    private JsonNode feedIn(JsonNode status) {
        return status.path("feeds").path(world.gateways().indexOf(world.gateway()));
    }

    private void checkPosition(JsonNode status) {
        Map<String, Long> shown = new TreeMap<>();
        feedIn(status)
                .path("balances")
                .forEach(each -> shown.put(
                        each.path("currency").asString(), each.path("amount").asLong()));
        Map<String, Long> feed = feedTotals();
        Violation.unless(shown.equals(feed), "the gateway holds %s, but its position is %s", feed, shown);
    }

    /** Each leader reports its own shards, so the scrapes add up only if no leader moved meanwhile. */
    private void checkMetrics(int openBreaks) {
        List<Reply> scraped;
        List<String> leadersBefore;
        int tries = 0;
        do {
            Violation.unless(tries++ < 10, "leaders keep moving at rest");
            leadersBefore = shardsLed();
            time.passMs(500);
            scraped = scrapeAll();
            time.passMs(500);
        } while (!leadersBefore.equals(shardsLed()));
        double counted = scraped.stream()
                .mapToDouble(each -> gauge(each, "tpay_open_breaks"))
                .sum();
        double lagS = scraped.stream()
                .mapToDouble(each -> gauge(each, "tpay_reconciliation_lag_seconds"))
                .max()
                .orElseThrow();
        Violation.unless(counted == openBreaks, "the metrics show %s of %s open breaks", counted, openBreaks);
        Violation.unless(lagS > 0 && lagS < 60, "the metrics show a lag of %s s at rest", lagS);
    }

    private List<String> shardsLed() {
        return scrapeAll().stream()
                .flatMap(each -> each.body().asString("").lines())
                .filter(line -> line.startsWith("tpay_shards_led"))
                .toList();
    }

    private List<Reply> scrapeAll() {
        List<Reply> scraped = new ArrayList<>();
        for (Machine machine : world.machines()) {
            int before = scraped.size();
            world.client().call(machine, "GET", "/metrics", "", scraped::add);
            Violation.unless(time.passUntil(() -> scraped.size() > before, 60_000), "a scrape got no answer");
        }
        return scraped;
    }

    private static double gauge(Reply metrics, String name) {
        return metrics.body()
                .asString("")
                .lines()
                .filter(line -> line.startsWith(name + ' '))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }
}

package pay.tessaly.simulation.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.gateway.OperationRecord;
import pay.tessaly.gateway.OperationStatus;
import pay.tessaly.gateway.OperationType;
import pay.tessaly.simulation.Scenario;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Plants breaks, charges back, returns payouts and resolves breaks while nodes fail. In the end the breaks are exactly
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

    public Discrepancies(World world) {
        this.world = world;
        time = world.time();
        time.repeat(
                2500,
                world::isFaulty,
                () -> world.gateway()
                        .control(
                                "POST",
                                "/sim/breaks",
                                "{\"kinds\": [\"" + time.any(List.copyOf(CAUSES.keySet())) + "\"]}"));
        time.repeat(1000, world::isFaulty, this::takeBack);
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

    private void takeBack() {
        List<OperationRecord> paid = succeeded()
                .filter(operation -> operation.seller() != null
                        && (operation.type() == OperationType.CAPTURE || operation.type() == OperationType.PAYOUT))
                .filter(operation -> operation.checkout() != null || operation.payout() != null)
                .toList();
        if (!paid.isEmpty()) {
            OperationRecord chosen = time.any(paid);
            boolean capture = chosen.type() == OperationType.CAPTURE;
            long amount = capture && time.chance(0.5) ? 1 + time.random().nextLong(chosen.amount()) : chosen.amount();
            world.gateway()
                    .control(
                            "POST",
                            capture ? "/sim/chargebacks" : "/sim/payout-returns",
                            "{\"operation\": \"" + chosen.id() + "\", \"amount\": " + amount + '}');
        }
    }

    private Stream<OperationRecord> succeeded() {
        return world.gateway().operations().stream()
                .filter(operation -> operation.status() == OperationStatus.SUCCEEDED);
    }

    private static String resolvePath(JsonNode found) {
        return BREAKS + '/' + found.path("id").asString() + "/resolve";
    }

    private String resolution(JsonNode found) {
        return "{\"note\": \"seen\", \"resolution\": \""
                + (found.has("seller") && time.chance(0.5) ? "seller" : "write_off") + "\"}";
    }

    @Override
    public void inspect() {
        Violation.unless(time.passUntil(world.gateway()::isIdle, 120_000), "the gateway never came to rest");
        awaitRest();
        JsonNode planted = JSON.readTree(
                        world.gateway().control("GET", "/sim/breaks", "").body())
                .path("planted");
        List<JsonNode> breaks = Trade.readAll(world, BREAKS + "?status=all&limit=3&after=", "", "breaks");
        List<String> found = breaks.stream()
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
                        overRefunds())
                .sorted()
                .toList();
        Violation.unless(found.equals(expected), "the breaks should be %s, but are %s", expected, found);
        breaks.forEach(each -> time.count("break: " + each.path("cause").asString(), 1));
        checkLateFacts();
        checkMetrics(Trade.readAll(world, BREAKS + "?after=", "", "breaks").size());
        for (JsonNode open : Trade.readAll(world, BREAKS + "?after=", "", "breaks")) {
            Reply reply = world.client().await("POST", resolvePath(open), resolution(open));
            Violation.unless(reply.isSuccess() || reply.status() == 409, "a break can't be resolved: %s", reply);
        }
        JsonNode status = awaitRest();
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
            if (status.path("at_rest").asBoolean() && status.path("lag_ms").asLong(Long.MAX_VALUE) < elapsedMs) {
                return status;
            }
            Violation.unless(elapsedMs < 60_000, "reconciliation doesn't come to rest: %s", status);
            time.passMs(1000);
        }
    }

    private Stream<String> overRefunds() {
        List<OperationRecord> all = succeeded().toList();
        return all.stream()
                .filter(fact -> fact.type() == OperationType.CHARGEBACK)
                .filter(fact -> all.stream()
                                .filter(each ->
                                        each.id().equals(fact.parent()) || Objects.equals(each.parent(), fact.parent()))
                                .mapToLong(Discrepancies::net)
                                .sum()
                        < 0)
                .map(fact -> "over_refunded " + fact.id());
    }

    private void checkLateFacts() {
        List<JsonNode> journal = Trade.readAll(world, "/v1/journal?limit=1000&after=", "", "entries");
        List<JsonNode> listed = Trade.readAll(world, "/v1/late-facts?limit=2&after=", "", "late_facts");
        succeeded()
                .filter(fact -> fact.type() == OperationType.CHARGEBACK || fact.type() == OperationType.PAYOUT_RETURN)
                .forEach(fact -> {
                    Predicate<JsonNode> isOwn =
                            each -> each.path("gateway_operation").asString("").equals(fact.id());
                    long cleared = journal.stream()
                            .filter(isOwn)
                            .flatMap(entry -> entry.path("postings").valueStream())
                            .filter(posting ->
                                    posting.path("account").asString().equals("gateway:clearing"))
                            .mapToLong(posting -> posting.path("debit").asLong()
                                    - posting.path("credit").asLong())
                            .sum();
                    Violation.unless(
                            cleared == net(fact)
                                    && listed.stream().filter(isOwn).count() == 1,
                            "%s is booked as %d, or not listed once",
                            fact,
                            cleared);
                    if (fact.type() == OperationType.PAYOUT_RETURN) {
                        JsonNode payout =
                                world.client().get("/v1/sellers/" + fact.seller() + "/payouts/" + fact.payout());
                        Violation.unless(
                                payout.path("status").asString().equals("returned"), "%s should be returned", payout);
                    }
                    time.count("late fact: " + fact.type(), 1);
                });
    }

    private Map<String, Long> feedTotals() {
        return world.gateway()
                .settlements()
                .lines()
                .skip(1)
                .map(line -> line.split(","))
                .collect(Collectors.toMap(
                        row -> row[5],
                        row -> Long.parseLong(row[6])
                                * (row[2].equals("capture") || row[2].equals("payout_return") ? 1 : -1),
                        Long::sum,
                        TreeMap::new));
    }

    private static long net(OperationRecord operation) {
        return switch (operation.type()) {
            case CAPTURE, PAYOUT_RETURN, CHARGEBACK_REVERSAL, BANK_TRANSFER, RESERVE_HOLD -> operation.amount();
            case REFUND, PAYOUT, CHARGEBACK, FEE -> -operation.amount();
            case AUTHORIZATION, VOID -> 0;
        };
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

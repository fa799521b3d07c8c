package pay.tessaly.simulation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.check.Postings;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Has the gateway do all that it does by itself, and works out from its true record what the books must then show. */
public final class LateFacts {
    private static final JsonMapper JSON = new JsonMapper();
    private static final Set<String> SETTLED = Set.of("sale", "capture_held", "capture_reversed", "refund_paid");

    /** A chargeback of one of the last few captures meets its checkout while that is open. */
    private static final int RECENT = 4;

    private final World world;
    private final Timeline time;
    private final Set<String> failed = new TreeSet<>();

    public LateFacts(World world) {
        this.world = world;
        time = world.time();
        time.repeat(500, world::isFaulty, this::draw);
        time.repeat(700, world::isFaulty, this::failEarly);
    }

    private void draw() {
        switch (time.random().nextInt(12)) {
            case 0, 1, 2, 3, 4 -> takeBack(OperationType.CAPTURE, "/sim/chargebacks");
            case 5, 6 -> takeBack(OperationType.CHARGEBACK, "/sim/chargeback-reversals");
            case 7, 8 -> takeBack(OperationType.PAYOUT, "/sim/payout-returns");
            case 9, 10 -> failLate();
            default -> {
                String call = time.any(List.of("fees", "bank-transfers", "unknown-rows"));
                long amount = time.between(1, 500) * (call.equals("fees") || time.chance(0.5) ? 1 : -1);
                world.gateway().control("POST", "/sim/" + call, "{\"currency\": \"USD\", \"amount\": " + amount + '}');
            }
        }
    }

    private void takeBack(OperationType type, String call) {
        List<OperationRecord> all = succeeded()
                .filter(each -> each.type() == type && (each.checkout() != null || each.payout() != null))
                .toList();
        if (!all.isEmpty()) {
            OperationRecord chosen =
                    time.any(all.subList(time.chance(0.5) ? Math.max(0, all.size() - RECENT) : 0, all.size()));
            long amount = time.chance(0.5) ? 1 + time.random().nextLong(chosen.amount()) : chosen.amount();
            world.gateway()
                    .control("POST", call, "{\"operation\": \"" + chosen.id() + "\", \"amount\": " + amount + '}');
        }
    }

    /** It picks from the journal, so the success is known. */
    private void failLate() {
        List<OperationRecord> all = succeeded()
                .filter(each -> each.type() == OperationType.REFUND || each.type() == OperationType.CAPTURE)
                .filter(each -> each.checkout() != null)
                .toList();
        List<OperationRecord> refunds =
                all.stream().filter(each -> each.type() == OperationType.REFUND).toList();
        if (all.isEmpty()) {
            return;
        }
        OperationRecord chosen = time.any(refunds.isEmpty() || time.chance(0.5) ? all : refunds);
        world.client().call("GET", "/v1/checkouts/" + chosen.checkout() + "/entries", "", reply -> {
            if (world.isFaulty()
                    && reply.body()
                            .path("entries")
                            .valueStream()
                            .anyMatch(entry -> isOf(chosen.id()).test(entry)
                                    && SETTLED.contains(entry.path("kind").asString()))) {
                fail(chosen);
            }
        });
    }

    /**
     * The cluster may not have heard of the success yet, and may never. It then has no record to compare with a row that was
     * spoiled on purpose. Release 0.3 drops such a failure.
     */
    private void failEarly() {
        List<OperationRecord> all = succeeded()
                .filter(each -> each.type() == OperationType.REFUND || each.type() == OperationType.CAPTURE)
                .filter(each -> each.checkout() != null)
                .toList();
        if (all.isEmpty()
                || world.placement()
                        .filter(now -> now.featureLevel().atLeast(FeatureLevel.V0_4))
                        .isEmpty()) {
            return;
        }
        OperationRecord chosen = time.any(all.subList(Math.max(0, all.size() - RECENT), all.size()));
        if (!world.gateway().control("GET", "/sim/breaks", "").bodyText().contains(chosen.id())) {
            fail(chosen);
        }
    }

    Set<String> failed() {
        return failed;
    }

    /** The gateway's own callback may be lost. Another may come much later. */
    private void fail(OperationRecord chosen) {
        Response answer = world.gateway().control("POST", "/sim/failures", "{\"operation\": \"" + chosen.id() + "\"}");
        for (JsonNode operation : JSON.readTree(answer.body()).path("operations")) {
            failed.add(chosen.id());
            if (time.chance(0.3)) {
                time.afterMs(
                        time.between(1, 10_000), () -> world.gateway().callBack("{\"operation\": " + operation + '}'));
            }
        }
    }

    public void awaitFailures() {
        for (int tries = 0;
                !listed().stream()
                        .map(each -> each.path("gateway_operation").asString())
                        .toList()
                        .containsAll(failed);
                tries++) {
            Violation.unless(tries < 20, "some of these failures are never booked: %s", failed);
            time.passMs(3000);
        }
    }

    Stream<OperationRecord> unknownRows() {
        return succeeded().filter(each -> each.type() == OperationType.RESERVE_HOLD);
    }

    static boolean isAboutLeg(JsonNode found) {
        return found.path("cause").asString().endsWith("_refunded");
    }

    /**
     * A leg has a break exactly if its shopper got back more than they paid, or less although the checkout was undone.
     * One may have come and gone only if money came back.
     */
    void checkLegBreaks(List<JsonNode> breaks) {
        List<String> expected = new ArrayList<>();
        List<String> causes = new ArrayList<>();
        List<String> cameBack = new ArrayList<>();
        List<OperationRecord> all = world.gateway().operations();
        for (OperationRecord capture : all) {
            if (capture.type() == OperationType.CAPTURE && capture.checkout() != null) {
                List<OperationRecord> family = all.stream()
                        .filter(each -> each.id().equals(capture.id()) || Objects.equals(each.parent(), capture.id()))
                        .toList();
                String leg = capture.checkout() + ' ' + Objects.toString(capture.seller(), "");
                long kept = family.stream()
                        .filter(each -> each.status() == OperationStatus.SUCCEEDED)
                        .mapToLong(LateFacts::net)
                        .sum();
                if (family.stream()
                        .anyMatch(each ->
                                each.type() == OperationType.CHARGEBACK_REVERSAL || failed.contains(each.id()))) {
                    cameBack.add(leg);
                }
                family.stream()
                        .filter(each -> each.type().isStartedByGateway() || failed.contains(each.id()))
                        .forEach(each -> causes.add(leg + ' ' + each.id()));
                if (capture.seller() == null && !isCompensated(requireNonNull(capture.checkout()))) {
                    kept = overRefundedOfLegs(capture, family);
                }
                if (kept < 0
                        || (kept > 0 && cameBack.contains(leg) && isCompensated(requireNonNull(capture.checkout())))) {
                    expected.add(leg + (kept < 0 ? " over_refunded " : " under_refunded ") + Math.abs(kept));
                }
            }
        }
        List<String> found = new ArrayList<>();
        Map<String, Long> keptOfOrders = new TreeMap<>();
        for (JsonNode each : breaks) {
            boolean isShared = world.gateway().hasOneCapture();
            String leg = each.path("checkout").asString()
                    + ' '
                    + (isShared ? "" : each.path("seller").asString());
            Violation.unless(
                    causes.contains(leg + ' ' + each.path("gateway_operation").asString()),
                    "a break doesn't name a late fact of its leg: %s",
                    each);
            boolean isMatched = each.path("resolution").asString("").equals("matched");
            if (isShared) {
                long amount = isMatched ? 0 : each.at("/gateway/amount").asLong();
                keptOfOrders.merge(
                        leg, each.path("cause").asString().equals("over_refunded") ? -amount : amount, Long::sum);
            } else if (!isMatched || !cameBack.contains(leg)) {
                found.add(leg + ' ' + each.path("cause").asString() + ' ' + each.at("/gateway/amount"));
            }
        }
        keptOfOrders.values().removeIf(kept -> kept == 0);
        keptOfOrders.forEach((order, kept) ->
                found.add(order + (kept < 0 ? " over_refunded " : " under_refunded ") + Math.abs(kept)));
        expected.sort(null);
        found.sort(null);
        Violation.unless(found.equals(expected), "the legs' breaks should be %s, but are %s", expected, found);
    }

    /** The legs of a sold order with one capture each have their own break, by the shares that its late facts list. The sum is negative. */
    private long overRefundedOfLegs(OperationRecord capture, List<OperationRecord> family) {
        if (family.stream().noneMatch(each -> each.type().isStartedByGateway() || failed.contains(each.id()))) {
            return 0;
        }
        String path = "/v1/checkouts/" + capture.checkout();
        Map<String, Long> kept = new TreeMap<>();
        world.client()
                .get(path)
                .path("legs")
                .forEach(leg -> kept.put(
                        leg.path("seller").asString(),
                        failed.contains(capture.id()) ? 0 : leg.path("amount").asLong()));
        List<JsonNode> listed = listed();
        for (OperationRecord each : family) {
            if (each.type() == OperationType.REFUND && each.status() == OperationStatus.SUCCEEDED) {
                kept.merge(
                        world.client()
                                .get(path + "/refunds/" + each.refund())
                                .path("seller")
                                .asString(),
                        -each.amount(),
                        Long::sum);
            } else if (each.type().isStartedByGateway()) {
                JsonNode fact =
                        listed.stream().filter(isOf(each.id())).findFirst().orElseThrow();
                List<JsonNode> shares = Postings.sharesOf(fact).toList();
                Violation.unless(
                        shares.stream()
                                        .mapToLong(share -> share.path("amount").asLong())
                                        .sum()
                                == each.amount(),
                        "the shares of %s don't add up",
                        fact);
                shares.forEach(share -> kept.merge(
                        share.path("seller").asString(),
                        share.path("amount").asLong() * sign(each.type().label()),
                        Long::sum));
                time.count("late facts shared among legs", shares.size() > 1 ? 1 : 0);
            }
        }
        return kept.values().stream().mapToLong(each -> Math.min(0, each)).sum();
    }

    /**
     * A reversal that fails while its checkout is open is made again, so only a later failure or a win leaves the shopper owed.
     * The order of the checkout's events says which came first. Their times don't, since a clock may go back.
     */
    void checkReversalsAreRepeated(List<JsonNode> breaks) {
        List<JsonNode> events = Trade.readAll(world, "/v1/events?limit=1000&after=", "", "events");
        for (JsonNode owed : breaks) {
            if (owed.path("cause").asString().equals("under_refunded")
                    && !owed.path("resolution").asString("").equals("matched")) {
                boolean hasEnded = false;
                long cameBack = 0;
                for (JsonNode event : events) {
                    String type = event.path("type").asString();
                    JsonNode data = event.path("data");
                    hasEnded |= type.equals("checkout.compensated")
                            && data.path("id").equals(owed.path("checkout"));
                    if ((type.equals("chargeback.reversed") || (type.equals("refund.returned") && hasEnded))
                            && data.path("checkout").equals(owed.path("checkout"))
                            && (data.has("legs") || data.path("seller").equals(owed.path("seller")))) {
                        cameBack += data.path("amount").asLong();
                    }
                }
                Violation.unless(
                        owed.at("/gateway/amount").asLong() <= cameBack,
                        "a reversal that failed in time wasn't made again: %s",
                        owed);
            }
        }
    }

    private boolean isCompensated(String checkout) {
        return world.client()
                .get("/v1/checkouts/" + checkout)
                .path("status")
                .asString()
                .equals("compensated");
    }

    /** Each is listed once, and its entries add up to what it moved. */
    void checkEntries() {
        List<JsonNode> journal = Trade.readAll(world, "/v1/journal?limit=1000&after=", "", "entries");
        List<JsonNode> listed = listed();
        List<OperationRecord> facts = succeeded()
                .filter(fact -> fact.type().isStartedByGateway() && fact.type() != OperationType.RESERVE_HOLD)
                .toList();
        Violation.unless(listed.size() == facts.size() + failed.size(), "%d late facts are listed", listed.size());
        for (OperationRecord fact : facts) {
            long cleared = journal.stream()
                    .filter(isOf(fact.id()))
                    .flatMap(entry -> entry.path("postings").valueStream())
                    .filter(posting -> posting.path("account").asString().equals("gateway:clearing"))
                    .mapToLong(posting -> posting.path("debit").asLong()
                            - posting.path("credit").asLong())
                    .sum();
            Violation.unless(
                    cleared == net(fact)
                            && listed.stream().filter(isOf(fact.id())).count() == 1,
                    "%s is booked as %d, or not listed once",
                    fact,
                    cleared);
            if (fact.type() == OperationType.PAYOUT_RETURN) {
                JsonNode payout = world.client().get("/v1/sellers/" + fact.seller() + "/payouts/" + fact.payout());
                Violation.unless(payout.path("status").asString().equals("returned"), "%s should be returned", payout);
                if (world.build().atLeast(FeatureLevel.V0_5)) {
                    JsonNode found = world.client().get("/v1/search/payouts?gateway_operation=" + fact.id());
                    Violation.unless(
                            found.at("/payouts/0").equals(payout), "%s should find its payout: %s", fact, found);
                }
            }
        }
        listed.forEach(fact -> time.count("late fact: " + fact.path("type").asString(), 1));
        time.count(
                "chargebacks that met an open refund or checkout",
                journal.stream()
                        .filter(entry -> entry.path("kind").asString().equals("clawback_held"))
                        .count());
        for (String currency : List.of("USD", "EUR")) {
            JsonNode due = world.client().get("/v1/accounts/platform:refunds_due?currency=" + currency);
            Violation.unless(due.path("balance").asLong() == 0, "refunds are still due at rest: %s", due);
        }
    }

    private List<JsonNode> listed() {
        return Trade.readAll(world, "/v1/late-facts?limit=7&after=", "", "late_facts");
    }

    private static Predicate<JsonNode> isOf(String operation) {
        return each -> each.path("gateway_operation").asString("").equals(operation);
    }

    private Stream<OperationRecord> succeeded() {
        return world.gateway().operations().stream().filter(each -> each.status() == OperationStatus.SUCCEEDED);
    }

    private static long net(OperationRecord operation) {
        return operation.amount() * sign(operation.type().label());
    }

    /** Which way a row's amount counts. */
    static int sign(String type) {
        return Set.of("refund", "payout", "chargeback", "fee", "capture_failure")
                        .contains(type)
                ? -1
                : 1;
    }
}

package pay.tessaly.simulation.carts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.record.JournalReader;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Plays many {@link Cart}s at once, and holds the books against each leg's {@link LegModel}. */
public final class Carts implements Scenario {
    private static final long PATIENCE_MS = 240_000;

    /** The feed shows a row within 10 s, and is read every few.  */
    private static final long FEED_LAG_MS = 20_000;

    private final World world;
    private final Timeline time;
    private final List<Cart> carts = new ArrayList<>();

    /** What the audit feed must have, by the kind of act, its checkout and its subject. */
    private final Set<String> acts = new TreeSet<>();

    /** Those that were asked for before the shards kept an audit log. The feed may lack them. */
    private final Set<String> earlyActs = new TreeSet<>();

    private boolean wasRestored;
    private boolean isAuditing;

    public Carts(World world) {
        this.world = world;
        time = world.time();
    }

    public static Carts atRandom(World world) {
        Carts all = new Carts(world);
        world.time()
                .repeat(
                        world.time().between(100, 300),
                        () -> world.isFaulty() && all.carts.size() < 150,
                        () -> all.add(true));
        return all;
    }

    /** @param factsRace see {@link Cart#Cart} */
    public void add(boolean factsRace) {
        Cart cart = new Cart(world, "cart" + carts.size(), factsRace, this::isAuditing);
        carts.add(cart);
        cart.goOn();
    }

    private boolean isAuditing() {
        isAuditing =
                isAuditing || world.build().atLeast(FeatureLevel.V0_5) || Upgrade.hasReached(world, FeatureLevel.V0_5);
        return isAuditing;
    }

    /** See {@link Cart#resend}. It lets time pass until all are answered. */
    public void resend(boolean allocations) {
        wasRestored = true;
        carts.forEach(cart -> cart.resend(allocations));
        await();
    }

    public void await() {
        Violation.unless(time.passUntil(() -> unfinished().isEmpty(), PATIENCE_MS), "%s", unfinished());
    }

    @Override
    public String unfinished() {
        return carts.stream()
                .filter(cart -> !cart.isOver())
                .findFirst()
                .map(cart -> cart.id + " isn't over")
                .orElse("");
    }

    @Override
    public void inspect() {
        awaitReconciliation();
        Map<String, Map<String, Long>> byLeg = new TreeMap<>();
        Map<String, Long> balances = new TreeMap<>();
        Map<String, Long> byKind = new TreeMap<>();
        for (JsonNode entry : new JournalReader(world).readToEnd()) {
            Map<String, Long> ofLeg = byLeg.computeIfAbsent(
                    entry.path("checkout").asString("") + ' ' + Orders.nameOf(entry), _ -> new TreeMap<>());
            for (JsonNode posting : entry.path("postings")) {
                long debit = posting.path("debit").asLong();
                long credit = posting.path("credit").asLong();
                Violation.unless(
                        Math.min(debit, credit) == 0 && debit + credit > 0,
                        "%s has a posting that isn't positive",
                        entry);
                if (posting.path("account").asString().matches("gateway:clearing|platform:funding:.*")) {
                    byKind.merge(entry.path("kind").asString(), debit - credit, Long::sum);
                }
                ofLeg.merge(posting.path("account").asString(), credit - debit, Long::sum);
                balances.merge(posting.path("account").asString(), credit - debit, Long::sum);
            }
        }
        Map<String, List<OperationRecord>> operations = world.gateway().operations().stream()
                .collect(Collectors.groupingBy(each -> String.valueOf(each.checkout())));
        long unclaimed = carts.stream()
                .mapToLong(cart -> check(cart, operations.getOrDefault(cart.id, List.of()), byLeg))
                .sum();
        Violation.unless(
                balances.getOrDefault("platform:suspense", 0L) == unclaimed
                        && balances.values().stream().mapToLong(Long::longValue).sum() == 0,
                "%d should be in suspense, and all should sum to 0: %s",
                unclaimed,
                balances);
        checkAuditFeed();
        checkSummary(balances, byKind);
        balances.forEach((account, balance) -> {
            JsonNode read = world.client().get("/v1/accounts/" + account + "?currency=USD");
            Violation.unless(
                    read.path("balance").asLong() == balance,
                    "the journal has %d, but the account is %s",
                    balance,
                    read);
        });
        awaitRead(
                () -> world.client()
                        .await("PUT", "/v1/verifications/carts", "{}")
                        .body(),
                found -> found.path("status").asString("").equals("passed"));
    }

    private long check(Cart cart, List<OperationRecord> operations, Map<String, Map<String, Long>> byLeg) {
        JsonNode checkout = world.client().get(cart.path());
        List<JsonNode> refunds = world.client()
                .get(cart.path() + "/refunds?limit=200")
                .path("refunds")
                .valueStream()
                .toList();
        refunds.forEach(
                refund -> acts.add("refund " + cart.id + ' ' + refund.path("id").asString()));
        long card =
                cart.order.path("legs").valueStream().mapToLong(Orders::cardOf).sum();
        Violation.unless(
                operations.stream()
                        .allMatch(each ->
                                card > 0 && (each.type() != OperationType.AUTHORIZATION || each.amount() == card)),
                "the card pays %d of %s, which made %s",
                card,
                checkout,
                operations);
        for (Cart.Call call : cart.calls) {
            if (cart.unaudited.contains(call.target()) && call.target().contains("refunds/")) {
                call.reply()
                        .body()
                        .findValuesAsString("id")
                        .forEach(id -> earlyActs.add("refund " + cart.id + ' ' + id));
            }
            if (call.target().contains("/allocation") && call.reply().isSuccess()) {
                acts.add("chargeback " + cart.id + ' ' + call.reply().text("gateway_operation"));
            }
            Violation.unless(
                    call.reply().status() != 422
                            || world.client().await("GET", call.target(), "").status() == 404,
                    "a refusal saved something: %s",
                    call);
        }
        time.count("orders with no card", card == 0 ? 1 : 0);
        List<OperationRecord> byLegs = checkout.has("one_capture")
                ? new SharedOperations(world, checkout, refunds).byLeg(operations)
                : operations;
        long unclaimed = 0;
        for (int leg = 0; leg < checkout.path("legs").size(); leg++) {
            Map<String, Long> posted = byLeg.getOrDefault(
                    cart.id + ' ' + Orders.nameOf(checkout.path("legs").path(leg)), Map.of());
            unclaimed += new LegModel(cart, leg, checkout, refunds, byLegs, posted).check(time);
        }
        time.count(
                "allocated chargebacks",
                cart.calls.stream()
                        .filter(call -> call.target().contains("/allocation")
                                && call.reply().isSuccess())
                        .count());
        return unclaimed;
    }

    /** @param byKind what cards and sources have paid in, by the kind of entry */
    private void checkSummary(Map<String, Long> balances, Map<String, Long> byKind) {
        JsonNode summary = world.client()
                .get("/v1/ledger-summary?from=1970-01-01&to=2200-01-01")
                .at("/currencies/0");
        long funding = balances.entrySet().stream()
                .filter(each -> each.getKey().startsWith("platform:funding:"))
                .mapToLong(Map.Entry::getValue)
                .sum();

        Violation.unless(
                summary.path("sales").asLong(0)
                                == byKind.getOrDefault("sale", 0L) + byKind.getOrDefault("capture_failed", 0L)
                        && -summary.path("refunds").asLong(0)
                                == byKind.getOrDefault("refund_paid", 0L) + byKind.getOrDefault("refund_returned", 0L)
                        && summary.path("funding").asLong(0) == -funding
                        && summary.path("gateways")
                                        .valueStream()
                                        .mapToLong(each -> each.path("net").asLong())
                                        .sum()
                                == -balances.getOrDefault("gateway:clearing", 0L),
                "the summary is %s, but the journal has %s and %s",
                summary,
                balances,
                byKind);
    }

    /** Small pages, so that the merge of the shards often stops in the middle of one's answer. */
    private void checkAuditFeed() {
        Set<String> listed = new TreeSet<>();
        String latest = "";
        JsonNode page = null;
        while (page == null || page.path("more").asBoolean()) {
            page = world.client()
                    .get("/v1/audit?limit=17"
                            + (page == null ? "" : "&after=" + page.path("next").asString()));
            for (JsonNode event : page.path("events")) {
                String kind = event.path("type").asString().replaceFirst("\\.(?!divided).*", "");
                Violation.unless(
                        latest.compareTo(event.path("timestamp").asString()) <= 0, "%s is out of order", event);
                latest = event.path("timestamp").asString();
                Violation.unless(
                        !List.of("refund", "chargeback").contains(kind)
                                || listed.add(kind
                                        + ' '
                                        + event.path("checkout").asString()
                                        + ' '
                                        + event.path("subject").asString()),
                        "the audit feed repeats %s",
                        event);
            }
        }
        time.count("audited acts", listed.size());
        acts.removeIf(act -> earlyActs.contains(act) && !listed.contains(act));
        Violation.unless(
                wasRestored || listed.equals(acts),
                "the audit feed lacks %s, and invents %s",
                acts.stream().filter(act -> !listed.contains(act)).toList(),
                listed.stream().filter(act -> !acts.contains(act)).toList());
    }

    /** Until the clearing account has all that the gateway did, the last fact included. */
    private void awaitReconciliation() {
        Violation.unless(time.passUntil(world.gateway()::isIdle, PATIENCE_MS), "the gateway never came to rest");
        time.passMs(FEED_LAG_MS);
        awaitRead(
                () -> world.client().get("/v1/reconciliation"),
                found -> found.path("at_rest").asBoolean()
                        && found.path("totals_match").asBoolean());
    }

    private void awaitRead(Supplier<JsonNode> read, Predicate<JsonNode> isDone) {
        long untilMs = time.nowMs() + PATIENCE_MS;
        for (JsonNode found = read.get(); !isDone.test(found); found = read.get()) {
            Violation.unless(time.nowMs() < untilMs, "it stays at %s", found);
            time.passMs(1000);
        }
    }
}

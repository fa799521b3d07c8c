package pay.tessaly.simulation.payments;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.check.MoneyMovesOnce;
import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.record.JournalReader;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * The gateway breaks one of its promises, or several at once. Within the margins, each final status is true and money
 * moves once. Beyond them, money that no payment accounts for is a break. Either way, the hold of a key that was given
 * up or dropped is voided. A gateway that closes keys is always within the margins.
 */
public final class BrokenBounds implements Scenario {
    private static final Set<OperationType> MONEY =
            Set.of(OperationType.CAPTURE, OperationType.REFUND, OperationType.PAYOUT);

    /** Payments stay open while they are in doubt, which a request that is held up for two minutes prolongs. */
    private static final long SETTLE_MS = 400_000;

    /** For the last request to run and to show in the search, and for the next search after that. */
    private static final long VOID_MS = 400_000;

    private static final Weather ROUGH = Weather.parse("""
            {"latency_ms": {"p50": 50, "p99": 400}, "decline_auth": 0.05, "decline_capture": 0.05, "decline_payout": 0.1,
             "drop_request": 0.15, "drop_response": 0.2, "late": 0.1, "late_ms": [1000, 29900], "error_500_before": 0.08,
             "error_500_after": 0.1, "async": 0.1, "lose_callback": 0.9}""");

    /** Longer than the keys of {@link Breach#SHORT_KEYS} last. */
    private static final long BLACKOUT_MS = 25_000;

    private static final Weather BLACKOUT =
            Weather.parse("{\"drop_request\": 0.5, \"drop_response\": 0.5, \"lose_callback\": 1}");

    private enum Breach {
        SLOW_SEARCH(true, "\"search_lag_ms\": 30000"),
        SHORT_KEYS(true, "\"key_ttl_ms\": 20000, \"late_x\": 0"),
        PROXY_ERRORS(true, "\"proxy_500\": 0.3"),
        WRONG_ANSWERS(true, "\"wrong_answer\": 0.05"),
        LATE_REQUESTS(true, "\"late_x\": 4"),
        STALLED_SEARCH(false, "\"search_lag_ms\": 200000"),
        NO_KEYS(false, "\"key_ttl_ms\": 1000"),
        ALL(
                false,
                "\"search_lag_ms\": 45000, \"key_ttl_ms\": 8000, \"late_x\": 3, \"proxy_500\": 0.1, \"wrong_answer\": 0.1");

        final boolean isWithinMargins;
        final String json;

        Breach(boolean isWithinMargins, String fields) {
            this.isWithinMargins = isWithinMargins;
            json = '{' + fields + '}';
        }
    }

    private final World world;
    private final Timeline time;
    private final Shoppers shoppers;
    private final Breach breach;
    private final List<JsonNode> breaks = new ArrayList<>();
    private List<JsonNode> journal = List.of();

    public BrokenBounds(World world) {
        this.world = world;
        time = world.time();
        shoppers = new Shoppers(world);
        breach = time.any(List.of(Breach.values()));
        time.count("breach: " + breach, 1);
        setBreach(breach.json);
        time.repeat(400, world::isFaulty, shoppers::act);
        time.repeat(2000, world::isFaulty, () -> world.gateway().setWeather(ROUGH));
    }

    private void setBreach(String json) {
        Violation.unless(world.gateway().control("PUT", "/sim/breaches", json).status() == 200, "%s is refused", json);
    }

    /** The breach outlasts the other faults, since it is the calls in doubt that meet it. */
    @Override
    public void inspect() {
        if (time.chance(0.5)) {
            world.gateway().setWeather(BLACKOUT);
            time.passMs(BLACKOUT_MS);
        }
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(60_000);
        setBreach("{}");
        shoppers.follow(_ -> true);
        Violation.unless(time.passUntil(shoppers.open()::isEmpty, SETTLE_MS), "%s never end", shoppers.open());
        time.passUntil(world.gateway()::isIdle, SETTLE_MS);
        for (long waitedMs = 0; waitedMs < VOID_MS && !spareHolds().isEmpty(); waitedMs += 5000) {
            time.passMs(5000);
        }
        awaitReconciliation();
        journal = new JournalReader(world).readToEnd();
        String cursor = "";
        do {
            JsonNode page = world.client().get("/v1/reconciliation/breaks?limit=1000&after=" + cursor);
            page.path("breaks").forEach(breaks::add);
            cursor = page.path("next").asString("");
        } while (!cursor.isEmpty());
    }

    private void awaitReconciliation() {
        for (long waitedMs = 0; ; waitedMs += 1000) {
            JsonNode status = world.client().get("/v1/reconciliation");
            if (status.path("at_rest").asBoolean() && status.path("lag_ms").asLong(Long.MAX_VALUE) < waitedMs) {
                return;
            }
            Violation.unless(waitedMs < 120_000, "reconciliation doesn't come to rest: %s", status);
            time.passMs(1000);
        }
    }

    @Override
    public void audit() {
        Violation.unless(
                spareHolds().isEmpty(), "with %s, these checkouts have a spare hold: %s", breach, spareHolds());
        Set<String> booked = journal.stream()
                .filter(entry -> !entry.path("kind").asString().startsWith("break"))
                .map(entry -> entry.path("gateway_operation").asString(""))
                .collect(Collectors.toSet());
        Set<String> reported = breaks.stream()
                .map(each -> each.path("gateway_operation").asString(""))
                .collect(Collectors.toSet());
        for (OperationRecord operation : succeeded()) {
            if (MONEY.contains(operation.type()) && !booked.contains(operation.id())) {
                Violation.unless(!isWithinMargins(), "with %s, no payment accounts for %s", breach, operation);
                Violation.unless(reported.contains(operation.id()), "with %s, no break reports %s", breach, operation);
                time.count("money that moved unasked, as a break", 1);
            }
        }
        if (isWithinMargins()) {
            MoneyMovesOnce.check(new Evidence(
                    shoppers.resources(), List.of(), List.of(), List.of(), journal, journal, withoutSpareHolds()));
        }
    }

    private boolean isWithinMargins() {
        return breach.isWithinMargins || world.closesKeys();
    }

    private List<OperationRecord> succeeded() {
        return world.gateway().operations().stream()
                .filter(operation -> operation.status() == OperationStatus.SUCCEEDED)
                .toList();
    }

    /** The checkouts with more holds open than they may have. */
    private List<String> spareHolds() {
        List<OperationRecord> all = succeeded();
        Set<String> voided = parentsOf(all, OperationType.VOID);
        Map<String, Long> open = all.stream()
                .filter(each -> each.type() == OperationType.AUTHORIZATION && !voided.contains(each.id()))
                .collect(Collectors.groupingBy(each -> Objects.toString(each.checkout()), Collectors.counting()));
        return shoppers.resources().stream()
                .filter(each -> open.getOrDefault(each.wish().id(), 0L)
                        > (each.outcome().equals("completed") ? 1 : 0))
                .map(Resource::path)
                .toList();
    }

    /** The record less all that moves no money and that its checkout didn't use: spare holds, and repeated voids. */
    private List<OperationRecord> withoutSpareHolds() {
        List<OperationRecord> all = new ArrayList<>(succeeded());
        Set<String> captured = parentsOf(all, OperationType.CAPTURE);
        Set<String> spare = all.stream()
                .filter(each -> each.type() == OperationType.AUTHORIZATION && !captured.contains(each.id()))
                .map(OperationRecord::id)
                .collect(Collectors.toSet());
        Set<String> voided = new HashSet<>();
        all.removeIf(each -> spare.contains(each.id())
                || (each.type() == OperationType.VOID
                        && (spare.contains(each.parent()) || !voided.add(each.parent()))));
        return all;
    }

    private static Set<String> parentsOf(List<OperationRecord> operations, OperationType type) {
        return operations.stream()
                .filter(each -> each.type() == type)
                .map(each -> Objects.toString(each.parent()))
                .collect(Collectors.toSet());
    }
}

package pay.tessaly.simulation.stripe;

import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * A marketplace at a Stripe that takes fees, lists rows late, locks objects, and completes requests long after they stored a 500. Each
 * payment must move its money once, and the ledger must end with Stripe's balance.
 *
 * <p>No operator helps, so a refund or payout whose late completion is refused stays pending. It must then have moved nothing.
 */
public final class StripeMarket implements Scenario {
    private static final long LATEST_COMPLETION_MS = 50_000;
    private static final long LATEST_ROW_MS = 80_000;
    private static final Weather ERRORS = Weather.parse("""
            {"latency_ms": {"p50": 20, "p99": 100}, "error_500_before": 0.15, "error_500_after": 0.05, "drop_response": 0.05, "async": 0.2}""");
    private static final List<String> CARDS = List.of(
            "pm_card_visa",
            "pm_card_visa",
            "pm_card_visa",
            "cus_1:pm_saved",
            "cus_1:pm_card_authenticationRequiredSetupForOffSession:off_session",
            "cus_1:pm_card_chargeDeclined",
            "pm_card_chargeDeclined",
            "tok_decline_capture",
            "tok_3ds");

    /** Stripe counts the second in other units, and doesn't settle in the last. */
    private static final List<String> CURRENCIES = List.of("USD", "USD", "USD", "ISK", "CHF");

    /** @param isOwn tests the true record's operations */
    private record Asked(String path, String currency, String seller, long amount, Predicate<OperationRecord> isOwn) {}

    private final World world;
    private final Timeline time;
    private final List<Asked> orders = new ArrayList<>();
    private final List<Asked> outflows = new ArrayList<>();
    private final Map<String, String> endings = new LinkedHashMap<>();

    public StripeMarket(World world) {
        this.world = world;
        time = world.time();
        world.sendOperatorAway();
        world.gateway()
                .setTerms(
                        "{\"currencies\": [\"usd\", \"isk\"], \"late_rows\": %s, \"late_row_ms\": %d, \"lock_timeouts\": %s, \"reserve_bps\": %d}"
                                .formatted(
                                        time.any(List.of(0.0, 0.2)),
                                        time.between(1, LATEST_ROW_MS),
                                        time.any(List.of(0.0, 0.1)),
                                        time.any(List.of(0, 500))));
        world.gateway()
                .control(
                        "PUT",
                        "/sim/breaches",
                        "{\"error_completes_ms\": %d}".formatted(time.between(1, LATEST_COMPLETION_MS)));
        time.repeat(time.between(100, 500), world::isFaulty, this::act);
        if (time.chance(0.7)) {
            time.repeat(2000, world::isFaulty, () -> world.gateway().setWeather(ERRORS));
        }
    }

    private void act() {
        int draw = time.random().nextInt(100);
        if (draw < 55 || orders.isEmpty()) {
            order();
        } else if (draw < 75) {
            refund(time.any(orders));
        } else if (draw < 97) {
            payOut();
        } else {
            world.gateway()
                    .control(
                            "POST",
                            time.any(List.of("/sim/fees", "/sim/fee-reversals", "/sim/bank-transfers")),
                            "{\"currency\": \"USD\", \"amount\": 70}");
        }
    }

    private void order() {
        String id = "c" + orders.size();
        String seller = time.any(ConnectedSellers.ALL);
        var order = new Asked(
                "/v1/checkouts/" + id,
                time.any(CURRENCIES),
                seller,
                time.between(1000, 9000),
                each -> id.equals(each.checkout()));
        orders.add(order);
        String json =
                "{'shopper': 'u', 'currency': '%s', 'payment_method': '%s', 'timeout_s': 20, %s 'legs': [{'seller': '%s', 'amount': %d, 'fee': 400}, {'seller': 'other', 'amount': 500}]}"
                        .formatted(
                                order.currency,
                                time.any(CARDS),
                                time.chance(0.5)
                                        ? "'three_d_secure': {'return_url': 'https://shop/back', 'timeout_s': 20},"
                                        : "",
                                seller,
                                order.amount - 500);
        put(order.path + "?wait=2", json);
        if (time.chance(0.15)) {
            time.afterMs(time.between(1, 1500), () -> world.client().call("POST", order.path + "/cancel", "", _ -> {}));
        }
    }

    private void refund(Asked order) {
        String id = "r" + outflows.size();
        var refund = new Asked(
                order.path + "/refunds/" + id,
                order.currency,
                order.seller,
                time.between(1, 200),
                each -> id.equals(each.refund()));
        outflows.add(refund);
        put(refund.path, "{'seller': '%s', 'amount': %d}".formatted(refund.seller, refund.amount));
    }

    /** The seller {@code other} has no destination. */
    private void payOut() {
        String id = "p" + outflows.size();
        String seller = time.chance(0.1) ? "other" : time.any(ConnectedSellers.ALL);
        var payout = new Asked(
                "/v1/sellers/" + seller + "/payouts/" + id,
                time.any(CURRENCIES),
                seller,
                time.between(1, 500),
                each -> id.equals(each.payout()));
        outflows.add(payout);
        put(payout.path, "{'currency': '%s', 'amount': %d}".formatted(payout.currency, payout.amount));
    }

    private void put(String target, String json) {
        world.client().call("PUT", target, json.replace('\'', '"'), reply -> {
            String url = reply.body()
                    .findPath("action_url")
                    .asString(reply.body().findPath("url").asString(""));
            if (!url.isEmpty()) {
                String ending = URI.create(url).getPath() + (time.chance(0.7) ? "/pass" : "/fail");
                time.afterMs(time.between(1, 3000), () -> {
                    world.gateway().control("POST", ending, "");
                    time.count("challenges", 1);
                });
            }
        });
    }

    @Override
    public void inspect() {
        time.passUntil(world::isReady, 60_000);
        world.gateway().setWeather(Weather.INSTANT);
        world.gateway().setTerms("{\"lock_timeouts\": 0}");
        time.passMs(LATEST_COMPLETION_MS + 2 * LATEST_ROW_MS + 60_000);
        for (Asked each : orders) {
            endings.put(each.path, statusOf(each));
        }
        for (Asked each : outflows) {
            endings.put(each.path, statusOf(each));
        }
        world.client().get("/v1/reconciliation?refresh=true");
        time.passMs(10_000);
        JsonNode status = world.client().get("/v1/reconciliation");
        Violation.unless(
                status.path("open_breaks").asInt() == 0,
                "breaks are open: %s",
                world.client().get("/v1/reconciliation/breaks"));
        for (String currency : List.of("USD", "ISK")) {
            long held = world.gateway().operations().stream()
                    .filter(each -> each.currency().equals(currency) && each.status() == OperationStatus.SUCCEEDED)
                    .mapToLong(StripeMarket::netOf)
                    .sum();
            JsonNode clearing = world.client().get("/v1/accounts/gateway:clearing?currency=" + currency);
            long booked =
                    clearing.path("debits").asLong() - clearing.path("credits").asLong();
            Violation.unless(booked == held, "Stripe has %d %s, and the ledger %s", held, currency, clearing);
        }
    }

    private static long netOf(OperationRecord operation) {
        return switch (operation.type()) {
            case CAPTURE, FEE_REVERSAL, BANK_TRANSFER -> operation.amount();
            case REFUND, PAYOUT, FEE -> -operation.amount();
            default -> 0;
        };
    }

    private String statusOf(Asked asked) {
        Reply reply = world.client().await("GET", asked.path, "");
        Violation.unless(
                !reply.text("decline_code").equals("invalid_request"), "Stripe found fault with a request: %s", reply);
        return reply.isSuccess() ? reply.text("status") : "never saved";
    }

    @Override
    public void audit() {
        List<OperationRecord> done = world.gateway().operations().stream()
                .filter(each -> each.status() == OperationStatus.SUCCEEDED)
                .toList();
        for (Asked order : orders) {
            checkOrder(
                    order,
                    done.stream()
                            .filter(order.isOwn)
                            .filter(each -> each.refund() == null)
                            .toList());
        }
        for (Asked outflow : outflows) {
            String ending = endings.getOrDefault(outflow.path, "");
            List<Long> moved = done.stream()
                    .filter(outflow.isOwn)
                    .map(OperationRecord::amount)
                    .toList();
            boolean isPaid = ending.equals("succeeded") || ending.equals("paid");
            Violation.unless(
                    moved.equals(isPaid ? List.of(outflow.amount) : List.of()),
                    "%s is %s, and Stripe moved %s",
                    outflow.path,
                    ending,
                    moved);
            time.count("refunds and payouts " + ending, 1);
        }
    }

    private void checkOrder(Asked order, List<OperationRecord> done) {
        String ending = endings.getOrDefault(order.path, "");
        long kept = done.stream().mapToLong(StripeMarket::netOf).sum();
        long holds = count(done, OperationType.AUTHORIZATION);
        boolean isEnded = holds == 0 || count(done, OperationType.CAPTURE) + count(done, OperationType.VOID) > 0;
        boolean isRight = switch (ending) {
            case "completed" -> kept == order.amount && !order.currency.equals("CHF");
            case "compensated", "never saved" -> kept == 0 && isEnded;
            default -> false;
        };
        Violation.unless(isRight && holds <= 1, "%s is %s, and Stripe has %s", order.path, ending, done);
        time.count("orders " + ending, 1);
    }

    private static long count(List<OperationRecord> done, OperationType type) {
        return done.stream().filter(each -> each.type() == type).count();
    }
}

package pay.tessaly.load.traffic;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import pay.tessaly.load.history.OrderHistory;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.ShownOrder;
import pay.tessaly.load.plan.MarketOrder;
import pay.tessaly.load.plan.MarketOrder.Challenge;
import pay.tessaly.load.plan.MarketOrder.Fate;
import pay.tessaly.load.traffic.OrderCalls.Call;

/** Takes one marketplace order through its challenge, its shipments, their deliveries and its refunds. */
final class Fulfilment {
    /** Shorter than the silence after which a request counts as unanswered. */
    private static final String WAIT = "?wait=3";

    private static final String UNTIL_AUTHORIZED = WAIT + "&until=authorized";
    private static final long MAX_CHALLENGE_MS = 3000;
    private static final long READ_AFTER_MS = 500;

    /** The fake Stripe's. */
    private static final long LEAST_CHARGE = 50;

    private final Stage stage;
    private final Client client;
    private final Consumer<String> toGateways;
    private final OrderHistory history;
    private final MarketOrder order;
    private final OrderCalls calls;

    /** The legs and the refunds of legs that are under way. */
    private int errands;

    /** The shipped legs that wait for the order's one capture. */
    private final List<Integer> uncaptured = new ArrayList<>();

    private final Set<String> acceptedTokens = new HashSet<>();
    private long triesDueUs = Long.MAX_VALUE;

    /** @param toGateways posts to a path at the run's own gateways, as a shopper's browser would */
    Fulfilment(Stage stage, Client client, Consumer<String> toGateways, OrderHistory history) {
        this.stage = stage;
        this.client = client;
        this.toGateways = toGateways;
        this.history = history;
        order = history.order();
        calls = new OrderCalls(stage, client, history);
    }

    void place() {
        Map<String, Object> body = new HashMap<>(Map.of(
                "shopper", order.id(),
                "currency", order.currency(),
                "capture", "manual",
                "payment_method", order.isRetried() ? "tok_decline" : token("tok_visa"),
                "metadata", calls.metadata(),
                "legs", order.legs().stream().map(this::json).toList()));
        if (order.challenge() != Challenge.NONE) {
            body.put("three_d_secure", Map.of("return_url", "https://shop.example/return"));
        }
        if (order.isRetried()) {
            body.put(
                    "retry_until",
                    Instant.EPOCH
                            .plus(stage.clock().originEpochUs(), ChronoUnit.MICROS)
                            .plus(Duration.ofDays(1))
                            .toString());
        }
        awaitAnswer(new Call("PUT", UNTIL_AUTHORIZED, body, _ -> {}));
    }

    private String token(String usual) {
        return order.challenge() == Challenge.NONE ? usual : "tok_3ds";
    }

    private void awaitAnswer(Call call) {
        calls.awaitOrder(call, shown -> !shown.status().equals("pending"), this::placed);
    }

    /** Either tab may win. If neither was saved, the order is still waiting when it is read, and both are sent again. */
    private void tryAnotherCard() {
        triesDueUs = Math.min(triesDueUs, stage.workload().pass().dueUs(stage.nowUs()));
        if (stage.nowUs() > triesDueUs) {
            history.broken(Promise.IN_TIME, "took no second attempt");
            return;
        }
        int[] unanswered = {2};
        for (String token : List.of(token("tok_left"), token("tok_right"))) {
            byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("payment_method", token));
            client.send("PUT", order.path() + "/attempts/2", body, response -> {
                if (Connections.isSaved(response) && acceptedTokens.add(token) && acceptedTokens.size() > 1) {
                    history.broken(Promise.ONCE, "took two cards for one attempt");
                }
                if (--unanswered[0] == 0) {
                    client.later(READ_AFTER_MS, () -> awaitAnswer(new Call("GET", WAIT + "&until=action")));
                }
            });
        }
    }

    private Map<String, Object> json(MarketOrder.Leg leg) {
        Map<String, Object> json = new HashMap<>(
                Map.of(fieldOf(leg), leg.seller(), "amount", leg.amount(), "fee", leg.fee(), "tax", leg.tax()));
        if (leg.funded() > 0) {
            json.put("funding", List.of(Map.of("source", leg.source(), "amount", leg.funded())));
        }
        switch (leg.payable()) {
            case AT_ONCE -> {}
            case AT_A_TIME ->
                json.put(
                        "payable_at",
                        Instant.EPOCH
                                .plus(stage.clock().originEpochUs() + leg.payableUs(), ChronoUnit.MICROS)
                                .truncatedTo(ChronoUnit.MILLIS)
                                .toString());
            case ON_DELIVERY, NEVER -> json.put("payable_on_release", true);
        }
        return json;
    }

    private void placed(ShownOrder shown) {
        if (shown.awaitsMethod() && shown.attemptCount() == 1) {
            tryAnotherCard();
        } else if (shown.awaitsMethod()) {
            calls.awaitOrder(new Call("POST", "/cancel" + WAIT), ShownOrder::isFinal, _ -> {});
        } else if (shown.isAuthorizing()) {
            String page =
                    URI.create(Objects.requireNonNull(shown.action()).url()).getRawPath();
            client.later(client.random().nextLong(MAX_CHALLENGE_MS), () -> meetChallenge(page));
        } else if (shown.status().equals("authorized")) {
            ship();
        } else {
            awaitEnd();
        }
    }

    private void meetChallenge(String page) {
        if (order.challenge() == Challenge.ABANDONED) {
            calls.awaitOrder(new Call("POST", "/cancel" + WAIT), ShownOrder::isFinal, _ -> {});
            return;
        }
        history.challengedUs = stage.nowUs();
        toGateways.accept(page + (order.challenge() == Challenge.PASSED ? "/pass" : "/fail"));
        calls.awaitOrder(new Call("POST", "/resume" + UNTIL_AUTHORIZED), shown -> !shown.isAuthorizing(), this::placed);
    }

    private void ship() {
        for (int leg = 0; leg < order.legs().size(); leg++) {
            int number = leg;
            if (order.legs().get(leg).fate() != Fate.LEFT_OPEN) {
                errands++;
                sometime(() -> end(number));
            }
        }
    }

    private void end(int number) {
        MarketOrder.Leg leg = history.order().legs().get(number);
        boolean isTiny = (leg.amount() - leg.funded()) * leg.captured() < LEAST_CHARGE * leg.amount();
        OrderHistory.Leg seen = history.leg(number);
        boolean ships = leg.fate() == Fate.SHIPPED;
        calls.awaitOrder(
                new Call(
                        "POST",
                        path(leg) + (ships ? "/capture" : "/cancel") + WAIT,
                        ships && leg.captured() < leg.amount()
                                ? Map.of("id", "parcel", "amount", leg.captured())
                                : Map.of(),
                        sentUs -> seen.askedUs = Math.min(seen.askedUs, sentUs),
                        ships && isTiny ? () -> drop(number) : null),
                shown -> shown.legs().get(number).hasEnded() || shown.awaitsOtherLegs(number),
                shown -> {
                    if (shown.awaitsOtherLegs(number)) {
                        uncaptured.add(number);
                    }
                    followUp(number, shown);
                    errandDone();
                });
    }

    private void drop(int number) {
        history.drop(number);
        end(number);
    }

    private void followUp(int number, ShownOrder shown) {
        if (shown.legs().get(number).isCaptured()) {
            refund(order.legs().get(number), history.leg(number));
            deliver(order.legs().get(number), history.leg(number));
        }
    }

    private void refund(MarketOrder.Leg leg, OrderHistory.Leg seen) {
        if (leg.refund() == 0) {
            return;
        }
        errands++;
        Map<String, Object> body = new HashMap<>(Map.of(fieldOf(leg), leg.seller(), "amount", leg.refund()));
        if (leg.goodwill() > 0) {
            body.put("platform_share", leg.goodwill());
        }
        sometime(() -> calls.awaitStatus(
                new Call("PUT", "/refunds/" + leg.seller() + WAIT, body, _ -> {}), stage.nowUs(), status -> {
                    seen.refund = status;
                    errandDone();
                }));
    }

    private void deliver(MarketOrder.Leg leg, OrderHistory.Leg seen) {
        LongConsumer released = sentUs -> seen.releasedUs = Math.min(seen.releasedUs, sentUs);
        switch (leg.payable()) {
            case AT_ONCE, NEVER -> {}
            case ON_DELIVERY ->
                sometime(() -> awaitRelease(new Call("POST", path(leg) + "/release", Map.of(), released)));
            case AT_A_TIME ->
                client.later(
                        Math.max(0, leg.payableUs() - stage.nowUs()) / 1000,
                        () -> awaitRelease(new Call("GET", path(leg) + "/funds")));
        }
    }

    private void awaitRelease(Call call) {
        calls.awaitStatus(call, stage.nowUs(), status -> {
            if (!status.equals("released")) {
                history.broken(Promise.PROTOCOL, "has funds that are " + status);
            }
        });
    }

    private void errandDone() {
        if (--errands > 0 || order.legs().stream().anyMatch(leg -> leg.fate() == Fate.LEFT_OPEN)) {
            return;
        }
        if (uncaptured.isEmpty()) {
            awaitEnd();
            return;
        }
        errands++;
        calls.awaitOrder(new Call("GET", WAIT), ShownOrder::isFinal, shown -> {
            uncaptured.forEach(number -> followUp(number, shown));
            uncaptured.clear();
            errandDone();
        });
    }

    private void awaitEnd() {
        calls.awaitOrder(new Call("GET", WAIT), ShownOrder::isFinal, shown -> {
            if (order.refundsAll() && shown.status().equals("completed")) {
                Call call = new Call("PUT", "/full-refunds/all" + WAIT, Map.of("refund_reason", "returned"), _ -> {});
                calls.awaitStatus(call, stage.nowUs(), status -> history.fullRefund = status);
            }
        });
    }

    /** Reads it once more, at the end of the run. */
    void readAgain() {
        calls.awaitOrder(new Call("GET", ""), _ -> true, _ -> {});
    }

    private void sometime(Runnable step) {
        double withinS = stage.workload().client().marketplace().withinS();
        client.later((long) (client.random().nextDouble() * withinS * 1000), step);
    }

    private static String fieldOf(MarketOrder.Leg leg) {
        return leg.seller().equals(MarketOrder.SHIPPING) ? "platform" : "seller";
    }

    private static String path(MarketOrder.Leg leg) {
        return "/legs/" + leg.seller();
    }
}

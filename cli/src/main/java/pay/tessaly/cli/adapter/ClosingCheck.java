package pay.tessaly.cli.adapter;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/**
 * Whether closing a key shows all that it has made, and bars it. For each of the calls, the closing comes before a copy, after
 * one, and at the same time.
 *
 * @param watchMs how long a closed key is aged
 */
record ClosingCheck(Adapter adapter, Sandbox sandbox, long watchMs) {
    private static final int RACES = 4;

    private static Request closing(Adapter adapter, String key, String reference) {
        return HttpGateway.closing(key, reference, "Bearer " + adapter.key());
    }

    Finding run() {
        if (!adapter.profile().has(GatewayProfile.Feature.CLOSES_KEYS)) {
            return Finding.limited(
                    "it isn't offered, so a refund or payout whose outcome is unknown may need an operator");
        }
        Supplier<Order> orders = sandbox.ordersInTurn(adapter);
        Parallel.times(Sandbox.CALLS, () -> showsWhatWasMade(orders.get()));
        Parallel.times(RACES * Sandbox.CALLS, () -> race(orders.get()));
        Parallel.times(Sandbox.CALLS, () -> barsAnUnusedKey(orders.get()));
        return Finding.passed("a closed key shows its operation at once, and makes no other");
    }

    private Order showsWhatWasMade(Order order) {
        JsonNode made = adapter.make(order);
        Breach.unless(
                shows(close(order), made),
                () -> "closing its key didn't show the %s %s".formatted(order.type(), made.path("id")));
        Breach.unless(
                shows(close(order.underNewKey()), made),
                () -> "closing another key with its reference didn't show the %s %s"
                        .formatted(order.type(), made.path("id")));
        return order;
    }

    private Order race(Order order) {
        List<List<JsonNode>> seen = Parallel.all(List.of(() -> madeBy(order), () -> close(order)));
        Breach.unless(
                seen.getFirst().stream().allMatch(made -> shows(seen.getLast(), made)),
                () -> "a %s was made beside its key's closing, which didn't show it".formatted(order.type()));
        return order;
    }

    private Order barsAnUnusedKey(Order order) {
        Breach.unless(close(order).isEmpty(), () -> "closing an unused key showed an operation");
        for (long ageMs : List.of(0L, watchMs)) {
            Adapter.sleepUntil(Adapter.nowMs() + ageMs);
            Response late = adapter.send(order);
            Breach.unless(
                    Adapter.isStoredError(late) && close(order).isEmpty(),
                    () ->
                            "a %s under a key that was closed %d ms before got %d, and must get internal_error and make nothing"
                                    .formatted(order.type(), ageMs, late.status()));
        }
        return order;
    }

    private List<JsonNode> madeBy(Order order) {
        Response answer = adapter.send(order);
        return Adapter.isStoredError(answer) ? List.of() : List.of(Adapter.operationIn(answer, order));
    }

    private static boolean shows(List<JsonNode> operations, JsonNode made) {
        return operations.stream().anyMatch(each -> each.path("id").equals(made.path("id")));
    }

    /** An adapter that can't tell yet is asked again. */
    private List<JsonNode> close(Order order) {
        Request request = closing(adapter, order.key(), order.reference());
        Response answer = Adapter.eventually(
                "an answer to POST " + HttpGateway.CLOSE_PATH,
                () -> Optional.of(adapter.exchange(request))
                        .filter(each -> !Adapter.saysNothing(each) && each.status() != 422));
        Breach.unless(
                answer.status() == 200,
                () -> "POST %s got status %d".formatted(HttpGateway.CLOSE_PATH, answer.status()));
        JsonNode body = Adapter.json(answer.body());
        Breach.unless(
                body.path("closed").asString("").equals(order.key())
                        && body.path("operations").isArray(),
                () -> "the answer to a closing must have its key in `closed`, and the list `operations`");
        return body.path("operations").valueStream().map(order::own).toList();
    }
}

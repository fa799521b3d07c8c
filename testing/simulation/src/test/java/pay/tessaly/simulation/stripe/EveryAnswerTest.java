package pay.tessaly.simulation.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Each of Stripe's calls meets each error. Every payment ends in its minute, but for a refund or payout that is listed for an operator. */
class EveryAnswerTest {
    private static final List<Integer> STATUSES = List.of(400, 401, 402, 403, 404, 409, 424, 429, 500, 502, 503, 504);

    /** The end of each call's path. A payment's id names the call that fails for it, and the status. */
    private static final Map<String, String> PATHS = Map.of(
            "create", "/payment_intents",
            "confirm", "/confirm",
            "capture", "/capture",
            "label", "/pi_\\w+",
            "cancel", "/cancel",
            "reversal", "/refunds",
            "refund", "/refunds",
            "transfer", "/transfers");

    private static final Pattern ID = Pattern.compile("([a-z]+)-([0-9]{3})");
    private static final Pattern INTENT = Pattern.compile("pi_\\w+");

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(
            time,
            Shape.small(time)
                    .withNodes(3, 0)
                    .withReplicas(3, 3)
                    .withShards(1, 1)
                    .withKeyTtlMs(86_400_000));
    private final Map<String, String> ordersOfIntents = new HashMap<>();

    /** By payment. */
    private final Map<String, String> firstKeys = new HashMap<>();

    private boolean isStored;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyPaymentEndsOrIsListed(boolean stored) {
        isStored = stored;
        world.gateway().playStripe();
        world.found();
        world.gateway().setTerms("{\"rate\": 0, \"endpoint_rate\": 0}");
        world.gateway().intercept(this::errorFor);
        world.gateway().rewriteAnswers(this::noteIntent);
        world.gateway()
                .holdAnswers(
                        request -> isOf("reversal", request) && request.target().endsWith("/capture") ? 3000 : 0);
        call("PUT", "/v1/sellers/s/destination", "{'account': 'acct_s'}");
        order("sale?wait=9", 100_000, "automatic");

        List<String> payments = new ArrayList<>();
        STATUSES.forEach(status -> PATHS.keySet().stream().sorted().forEach(kind -> payments.add(start(kind, status))));
        time.passMs(60_000);

        assertThat(firstKeys).hasSameSizeAs(payments);
        List<String> listed = world.client()
                .get("/v1/stuck-transfers?cause=needs_operator&limit=100")
                .path("transfers")
                .valueStream()
                .map(each -> each.path("id").asString())
                .toList();
        assertThat(payments)
                .map(world.client()::get)
                .filteredOn(shown -> !shown.has("finished_at"))
                .map(shown -> shown.path("id").asString())
                .containsExactlyInAnyOrderElementsOf(listed);
        assertThat(listed.isEmpty()).isEqualTo(!stored);
    }

    /** Returns the payment's path. */
    private String start(String kind, int status) {
        String id = kind + '-' + status;
        String path = switch (kind) {
            case "refund" -> "/v1/checkouts/sale/refunds/" + id;
            case "transfer" -> "/v1/sellers/s/payouts/" + id;
            default -> "/v1/checkouts/" + id;
        };
        switch (kind) {
            case "refund" -> call("PUT", path, "{'seller': 's', 'amount': 100}");
            case "transfer" -> call("PUT", path, "{'currency': 'USD', 'amount': 100}");
            case "label", "cancel", "reversal" -> {
                order(id, 900, kind.equals("reversal") ? "automatic" : "manual");
                time.afterMs(1000, () -> world.client().call("POST", path + "/cancel", "", _ -> {}));
            }
            default -> order(id, 900, "automatic");
        }
        return path;
    }

    private void order(String id, long amount, String capture) {
        String order =
                "{'shopper': 'u', 'currency': 'USD', 'payment_method': 'pm_card_visa', 'capture': '%s', 'legs': [{'seller': 's', 'amount': %d}]}";
        call("PUT", "/v1/checkouts/" + id, order.formatted(capture, amount));
    }

    private void call(String method, String target, String json) {
        world.client().await(method, target, json.replace('\'', '"'));
    }

    private Response noteIntent(Request request, Response answer) {
        if (request.target().equals("/v1/payment_intents") && answer.status() == 200) {
            JsonNode intent = Json.MAPPER.readTree(answer.body());
            ordersOfIntents.put(
                    intent.path("id").asString(),
                    intent.at("/metadata/tpay_checkout").asString());
        }
        return answer;
    }

    /** Empty if the request is of none of the payments under test. */
    private String paymentOf(Request request) {
        Matcher intent = INTENT.matcher(request.target());
        Matcher id = ID.matcher(
                intent.find() ? ordersOfIntents.getOrDefault(intent.group(), "") : new String(request.body(), UTF_8));
        return id.find() ? id.group() : "";
    }

    private boolean isOf(String kind, Request request) {
        return paymentOf(request).startsWith(kind + '-');
    }

    /** The first request gets the error. If that is stored, so does every other with its key. */
    private @Nullable Response errorFor(Request request) {
        String[] payment = paymentOf(request).split("-", -1);
        if (!request.method().equals("POST") || !request.target().matches(".*" + PATHS.get(payment[0]))) {
            return null;
        }
        String key = String.valueOf(request.headers().get("idempotency-key"));
        String first = firstKeys.putIfAbsent(paymentOf(request), key);
        if (first != null && !(isStored && first.equals(key))) {
            return null;
        }
        Headers headers = Headers.of("idempotency-key", key, "idempotent-replayed", String.valueOf(first != null));
        return new Response(
                Integer.parseInt(payment[1]), headers, "{\"error\": {\"type\": \"api_error\"}}".getBytes(UTF_8));
    }
}

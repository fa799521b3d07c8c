package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** Three captures are pending, and the gateway's own callbacks are lost, so each test decides which ones arrive. */
class GatheredCallbacksTest {
    private static final String CHECKOUT = "/v1/checkouts/sale";
    private static final List<String> SELLERS = List.of("a", "b", "c");

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 0, 1, 1, 1, 20_000, 86_400_000, 0));
    private final List<Machine> callers = new ArrayList<>();

    @BeforeEach
    void leaveCapturesPending() {
        world.found();
        time.passMs(10_000);
        world.gateway().setWeather(Weather.parse("{\"async\": 1, \"lose_callback\": 1}"));
        world.gateway().onCall((machine, request) -> {
            if (!request.target().startsWith("/v1/settlements")) {
                callers.add(machine);
            }
        });
        world.client().await("PUT", CHECKOUT, """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [
                 {"seller": "a", "amount": 500}, {"seller": "b", "amount": 500}, {"seller": "c", "amount": 500}]}""");
        time.passMs(300);
        assertThat(succeeded(OperationType.CAPTURE)).hasSize(3);
        assertThat(savedCaptures()).containsExactly("open", "open", "open");
    }

    @Test
    void successesAreSavedBeforeTheirAnswersAndNeedNoPoll() {
        callBack("a");
        callBack("b");
        assertThat(savedCaptures()).containsExactly("succeeded", "succeeded", "open");

        callBack("c");

        expectCompletedOnce(500);
        assertThat(callers).as("the authorization and the captures").hasSize(4);
    }

    @Test
    void aCallbackWithOtherTermsSettlesNothingAndIsCounted() {
        callBack("a");
        callBack("b");

        callBack("c", 501);

        time.passMs(500);
        assertThat(savedCaptures()).containsExactly("succeeded", "succeeded", "open");
        List<Response> scraped = new ArrayList<>();
        callers.getLast()
                .handle(
                        Request.get("/metrics", Headers.of("authorization", "Bearer " + Client.ADMIN_KEY)),
                        scraped::add);
        time.passMs(50);
        assertThat(scraped.getFirst().bodyText()).contains("gateway_calls_total{result=\"mismatch\"} 1");
        expectCompletedOnce(3000);
    }

    @Test
    void aRepeatedCallbackDoesNotCountAsASibling() {
        IntStream.range(0, 3).forEach(_ -> callBack("a"));
        callBack("b");
        assertThat(savedCaptures()).containsExactly("succeeded", "succeeded", "open");

        callBack("c");

        expectCompletedOnce(500);
    }

    @Test
    void aSuccessWaitsNoLongerThanItsSiblingsFirstPoll() {
        String readable = captureFor("a").id();
        world.gateway()
                .intercept(request ->
                        request.target().endsWith(readable) ? null : new Response(503, Headers.NONE, new byte[0]));

        time.passMs(2500);

        assertThat(savedCaptures()).containsExactly("succeeded", "open", "open");
    }

    @Test
    void aNewLeaderFindsTheCaptureThatDidNotCallBack() {
        callBack("a");
        callBack("b");
        assertThat(savedCaptures()).containsExactly("succeeded", "succeeded", "open");

        callers.getLast().cutPower();

        expectCompletedOnce(10_000);
    }

    @Test
    void aCancelRefundsAllCapturesAfterItsLeaderIsLost() {
        callBack("a");
        assertThat(world.client().await("POST", CHECKOUT + "/cancel", "").text("status"))
                .isEqualTo("compensating");

        callers.getLast().cutPower();

        expectStatus("compensated", 20_000);
        assertThat(succeeded(OperationType.CAPTURE)).hasSize(3);
        assertThat(succeeded(OperationType.REFUND))
                .extracting(OperationRecord::seller)
                .containsExactlyInAnyOrderElementsOf(SELLERS);
    }

    /** Returns once a node has acknowledged it. */
    private void callBack(String seller) {
        callBack(seller, 500);
    }

    private OperationRecord captureFor(String seller) {
        return succeeded(OperationType.CAPTURE).stream()
                .filter(each -> seller.equals(each.seller()))
                .findFirst()
                .orElseThrow();
    }

    private void callBack(String seller, long amount) {
        OperationRecord capture = captureFor(seller);
        String reference =
                captures().get(SELLERS.indexOf(seller)).path("reference").asString();
        byte[] body =
                """
                {"operation": {"id": "%s", "type": "capture", "reference": "%s", "status": "succeeded",
                 "amount": %d, "currency": "USD", "parent": "%s"}}""".formatted(capture.id(), reference, amount, capture.parent()).getBytes(UTF_8);
        String timestamp = Long.toString(world.gateway().nowUs() / 1_000_000);
        String signature = new WebhookSecret(CardGateway.WEBHOOK_SECRET).sign(seller, timestamp, body);
        Headers headers =
                Headers.of("webhook-id", seller, "webhook-timestamp", timestamp, "webhook-signature", signature);
        List<Response> answers = new ArrayList<>();
        world.anyMachine().handle(new Request("POST", "/v1/gateway/events", headers, body), answers::add);
        time.passUntil(() -> !answers.isEmpty(), 100);
        assertThat(answers).extracting(Response::status).containsExactly(204);
    }

    private void expectCompletedOnce(long withinMs) {
        expectStatus("completed", withinMs);
        assertThat(world.gateway().operations()).hasSize(4);
        assertThat(world.client().get("/v1/journal").findValuesAsString("gateway_operation"))
                .containsExactlyInAnyOrderElementsOf(succeeded(OperationType.CAPTURE).stream()
                        .map(OperationRecord::id)
                        .toList());
    }

    private void expectStatus(String status, long afterMs) {
        time.passMs(afterMs);
        assertThat(world.client().get(CHECKOUT).path("status").asString()).isEqualTo(status);
    }

    private List<String> savedCaptures() {
        return captures().stream().map(each -> each.path("status").asString()).toList();
    }

    private List<JsonNode> captures() {
        return world.client()
                .get(CHECKOUT + "/timeline")
                .path("operations")
                .valueStream()
                .filter(each -> each.path("kind").asString().equals("capture"))
                .toList();
    }

    private List<OperationRecord> succeeded(OperationType type) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type && each.status() == OperationStatus.SUCCEEDED)
                .toList();
    }
}

package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.gatewaysimulator.model.OperationType.CAPTURE;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.http.Response;

/** The gateway lists no captures, closes no keys and allows several captures. Its search never shows this checkout's. */
class HiddenCaptureTest extends DoubtWorld {
    @BeforeEach
    void hold() {
        declare(new GatewayProfile(30_000, 2000, false, true));
        world.client().await("PUT", CHECKOUT + "?wait=5&until=authorized", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "manual",
                 "legs": [{"seller": "a", "amount": 1000}, {"seller": "b", "amount": 9000}]}""");
        time.passMs(60_000);
        hideItsCaptures();
    }

    private void hideItsCaptures() {
        answer(
                request -> isSearch(request) && request.target().contains(":c:order:"),
                json(200, "{\"operations\": []}"));
    }

    private void captureIn(String weather) {
        in(weather, () -> world.client().await("POST", CHECKOUT + "/legs/a/capture", ""));
    }

    private void capturePendingIn(String weather) {
        captureIn(weather + ", \"async\": 1, \"latency_ms\": {\"p50\": 200000, \"p99\": 200000}");
    }

    private List<OperationRecord> captures() {
        return made(CAPTURE).stream()
                .filter(each -> "order".equals(each.checkout()))
                .toList();
    }

    private String leg() {
        return world.client().get(CHECKOUT).at("/legs/0/status").asString();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoredErrorGetsNoSecondKey(boolean failover) {
        captureIn("\"error_500_before\": 1");
        time.passMs(3000);
        if (failover) {
            crashLeaders();
        }
        time.passMs(120_000);

        assertThat(captures()).isEmpty();
        assertThat(world.client().get("/v1/stuck-checkouts").findValuesAsString("cause"))
                .containsExactly("needs_operator");

        settleAsFailed("c:order:a:1");
        time.passMs(60_000);
        assertThat(leg()).isEqualTo("declined");
    }

    @Test
    void aCancelLearnsOfAPendingCaptureFromItsKey() {
        capturePendingIn("\"drop_response\": 1");
        answer(request -> request.target().equals("/v1/captures") || isSearch(request), Response.NO_ANSWER);
        world.client().await("POST", CHECKOUT + "/cancel", "");
        time.passMs(1000);
        crashLeaders();
        hideItsCaptures();
        time.passMs(100_000);

        assertThat(captures()).hasSize(1);
        assertThat(status(CHECKOUT)).isNotEqualTo("compensated");
    }
}

package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** A sale of 1000 has completed, and the gateway takes it back. */
class TakenBackSaleTest {
    private static final String REFUND = "/v1/checkouts/c/refunds/r";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @BeforeEach
    void sell() {
        world.found();
        world.client().await("PUT", "/v1/checkouts/c?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 1000}]}""");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundThatTheGatewayHasOnlyRefusedNeverFollowsAChargeback(boolean leaderChanges) {
        Response refusal = new Response(503, Headers.NONE, "{}".getBytes(UTF_8));
        world.gateway().intercept(request -> request.target().equals("/v1/refunds") ? refusal : null);
        askForRefund();
        takeBack("chargebacks");
        if (leaderChanges) {
            world.machines().forEach(Machine::kill);
            world.machines().forEach(Machine::start);
        }
        world.gateway().intercept(_ -> null);
        time.passMs(90_000);

        assertThat(succeeded(OperationType.REFUND)).isEmpty();
        JsonNode refund = world.client().get(REFUND);
        assertThat(List.of(
                        refund.path("status").asString(),
                        refund.path("decline_code").asString()))
                .containsExactly("failed", "charged_back");
    }

    @Test
    void aGatewayThatCountsChargebacksDeclinesOneThatIsOnItsWay() {
        world.gateway().control("PUT", "/sim/dispute-check", "{\"enabled\": true}");

        norDoesOneThatIsOnItsWay();
    }

    /** The protocol has no call that takes a refund back. */
    @Test
    @ExpectedToFail(value = "unsent-refund-follows-chargeback", withExceptions = AssertionError.class)
    void norDoesOneThatIsOnItsWay() {
        world.gateway().setWeather(Weather.parse("{\"late\": 1, \"late_ms\": [20000, 20000]}"));
        askForRefund();
        takeBack("chargebacks");
        time.passMs(60_000);

        assertThat(succeeded(OperationType.REFUND)).isEmpty();
    }

    @Test
    void aFailureWhoseCallbackIsLostIsBookedFromItsRow() {
        assertThat(payableAfterUnheardFailure()).isZero();
    }

    private long payableAfterUnheardFailure() {
        world.machines().forEach(Machine::kill);
        takeBack("failures");
        time.passMs(600_000);
        world.machines().forEach(Machine::start);
        time.passMs(60_000);
        return world.client()
                .get("/v1/accounts/seller:s:payable?currency=USD")
                .path("balance")
                .asLong();
    }

    private void askForRefund() {
        world.client().await("PUT", REFUND, "{\"seller\": \"s\", \"amount\": 1000}");
        time.passMs(2000);
    }

    private void takeBack(String call) {
        String capture = succeeded(OperationType.CAPTURE).getFirst().id();
        world.gateway().control("POST", "/sim/" + call, "{\"operation\": \"" + capture + "\"}");
        time.passMs(3000);
    }

    private List<OperationRecord> succeeded(OperationType type) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type && each.status() == OperationStatus.SUCCEEDED)
                .toList();
    }
}

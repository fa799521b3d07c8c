package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;

/** No node has a --gateway-profile, and the gateway states that it closes keys. */
class StatedClosingTest extends DoubtWorld {
    StatedClosingTest() {
        world.gateway().showClosing();
        restartAll();
    }

    private void restartAll() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPayoutIsMadeOnceThoughTwoBoundsAreBroken(boolean startsAmid404s) {
        if (startsAmid404s) {
            answer(DoubtWorld::isWrite, json(404, "{}"));
            restartAll();
            heal();
        }
        breach("\"key_ttl_ms\": 20000, \"late_x\": 5");

        in("\"late\": 1, \"late_ms\": [20000, 20000]", this::payOut);
        time.passMs(150_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void aRefundThatIsOnItsWayNeverFollowsAChargeback() {
        in("\"late\": 1, \"late_ms\": [4000, 4000]", () -> refund(REFUND));
        world.gateway().setWeather(Weather.INSTANT);

        made(OperationType.CAPTURE)
                .forEach(capture -> world.gateway()
                        .control("POST", "/sim/chargebacks", "{\"operation\": \"" + capture.id() + "\"}"));
        time.passMs(20_000);

        assertThat(made(OperationType.REFUND)).isEmpty();
        assertThat(world.client().get(REFUND).path("decline_code").asString()).isEqualTo("charged_back");
    }

    @Test
    void aRefundThatIsRejectedAroundACrashFails() {
        answer(request -> request.target().equals("/v1/refunds"), json(422, "{}"));
        refund(REFUND);
        time.passMs(2000);

        crashLeaders();
        time.passMs(59_000);

        assertThat(status(REFUND)).isEqualTo("failed");
    }

    @ParameterizedTest
    @CsvSource({"404, drop_request", "404, error_500_before", "422, drop_request", "422, error_500_before"})
    void aPayoutWhoseClosingsAreRefusedAwaitsAnOperator(int refusal, String fault) {
        answer(request -> request.target().equals(HttpGateway.CLOSE_PATH), json(refusal, "{}"));

        in('"' + fault + "\": 1", this::payOut);
        time.passMs(59_000);

        assertThat(status(PAYOUT)).isEqualTo("pending");
        assertThat(made(OperationType.PAYOUT)).isEmpty();
        assertThat(world.client().get("/v1/stuck-transfers?for_s=0").findValuesAsString("cause"))
                .containsExactly("needs_operator");
    }

    @Test
    void soDoesAGatewayThatIsAdded() {
        world.addSpareGateway();
        world.gateways().getLast().showClosing();

        world.client().await("PUT", "/v1/gateways/b", CardGateway.resourceOf(1));
        time.passMs(5000);

        assertThat(world.client().get("/v1/gateways").findValuesAsString("closes_keys"))
                .containsExactly("true", "true");
    }

    @Test
    void anOperatorsProfileWeakensIt() {
        declare(GatewayProfile.STANDARD);
        requests.clear();

        in("\"error_500_before\": 1", this::payOut);
        time.passMs(59_000);

        assertThat(status(PAYOUT)).isEqualTo("pending");
        assertThat(sent(HttpGateway.CLOSE_PATH)).isZero();
    }
}

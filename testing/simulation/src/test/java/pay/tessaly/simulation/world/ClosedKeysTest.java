package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.gatewaysimulator.model.OperationType.AUTHORIZATION;
import static pay.tessaly.gatewaysimulator.model.OperationType.CAPTURE;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** At a gateway that closes keys and promises nothing else, with a search that is an hour behind and keys that last a second. */
class ClosedKeysTest extends DoubtWorld {
    private static final String BROKEN = "\"search_lag_ms\": 3600000, \"key_ttl_ms\": 1000";
    private static final GatewayProfile NOTHING = new GatewayProfile(30_000, 2000, false, false);

    ClosedKeysTest() {
        declare(NOTHING.with(Set.of(GatewayProfile.Feature.CLOSES_KEYS)));
        breach(BROKEN);
    }

    private static boolean isClosing(Request request) {
        return request.target().equals(HttpGateway.CLOSE_PATH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop_request", "drop_response", "error_500_before", "error_500_after"})
    void aCallInDoubtEndsOnceWithNoSearchAndNoWait(String fault) {
        in('"' + fault + "\": 1", this::payOut);
        time.passMs(6000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
        assertThat(requests).noneMatch(DoubtWorld::isSearch);
    }

    @Test
    void aCopyThatIsHeldUpBeyondEveryBoundMakesNothing() {
        breach(BROKEN + ", \"late_x\": 20");
        in("\"late\": 1, \"late_ms\": [20000, 20000]", () -> {
            payOut();
            order(CHECKOUT, "tok");
        });
        time.passMs(500_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
        assertThat(made(AUTHORIZATION))
                .filteredOn(each -> "order".equals(each.checkout()))
                .hasSize(1);
    }

    @Test
    void aPendingOperationIsNotMadeAgain() {
        world.client().await("PUT", CHECKOUT + "?wait=5&until=authorized", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_slow_capture", "capture": "manual",
                 "legs": [{"seller": "a", "amount": 1000}, {"seller": "b", "amount": 9000}]}""");
        in("\"drop_response\": 1", () -> world.client().await("POST", CHECKOUT + "/legs/a/capture", ""));
        answer(DoubtWorld::isWrite, Response.NO_ANSWER);
        time.passMs(21_000);
        heal();
        time.passMs(60_000);

        assertThat(made(CAPTURE))
                .filteredOn(each -> "order".equals(each.checkout()))
                .hasSize(1);
        assertThat(world.client().get(CHECKOUT).at("/legs/0/status").asString()).isEqualTo("captured");
    }

    @Test
    void aStoredErrorThatIsFirstHeardHalfAMinuteAfterARestartEndsInTime() {
        loseAStoredErrorInALongCrash();
        time.passMs(10_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
    }

    @Test
    void aCallWaitsWhileTheGatewayCannotTell() {
        breach(BROKEN + ", \"error_completes_ms\": 200000");
        in("\"error_500_before\": 1", this::payOut);
        time.passMs(190_000);
        assertThat(world.client().get("/v1/stuck-transfers").toString()).contains("needs_operator");

        time.passMs(20_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void whileClosingFailsALookUpFindsButProvesNothing() {
        breach("");
        answer(ClosedKeysTest::isClosing, json(502, ""));
        in("\"error_500_after\": 1, \"async\": 1", this::payOut);
        in("\"error_500_before\": 1", () -> refund(REFUND));
        time.passMs(120_000);
        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(sent("/v1/refunds")).isOne();

        heal();
        time.passMs(6000);

        assertThat(status(REFUND)).isEqualTo("succeeded");
    }

    @Test
    void oneNodeThatIsToldOtherwiseEndsItEverywhere() {
        restart(world.machines().getLast(), NOTHING);
        in("\"error_500_before\": 1", () -> {
            payOut();
            refund(REFUND);
        });
        time.passMs(10_000);

        assertThat(requests).noneMatch(ClosedKeysTest::isClosing);
    }
}

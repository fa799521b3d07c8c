package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.json.Json;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;
import tools.jackson.databind.JsonNode;

/** At a gateway that closes no keys, a checkout waits for an operator only if its call could pay twice. */
class HarmlessSecondKeysTest extends DoubtWorld {
    private GatewayProfile profile = GatewayProfile.STANDARD.with(Set.of());
    private JsonNode reversal = Json.MAPPER.missingNode();

    @Test
    void anAuthorizationThatStoredAnErrorGetsANewKeyAndItsLateHoldIsVoided() {
        declare(NO_BOUNDS);
        breach("\"error_completes_ms\": 20000");
        in("\"error_500_before\": 1", () -> order(CHECKOUT, "tok"));
        time.passMs(15_000);
        assertThat(status(CHECKOUT)).isEqualTo("completed");
        time.passMs(60_000);
        assertThat(made(OperationType.AUTHORIZATION)).hasSize(3);
        assertThat(made(OperationType.VOID)).hasSize(1);
    }

    /** The issuer would decline a second key, and the leg would then read declined although the first takes its money. */
    @Test
    void butNoCaptureDoesSinceItsFirstKeyMayOutlastADecline() {
        declare(NO_BOUNDS);
        breach("\"error_completes_ms\": 20000");
        world.client().await("PUT", CHECKOUT + "?wait=9&until=authorized", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "manual", "legs": [
                 {"seller": "a", "amount": 6000}, {"seller": "b", "amount": 1000}]}""");
        weather("\"error_500_before\": 1");
        world.client().await("POST", CHECKOUT + "/legs/a/capture", "{}");
        time.passMs(100);
        weather("\"decline_capture\": 1");
        time.passMs(15_000);
        calm();
        time.passMs(15_000);

        assertThat(world.client().get(CHECKOUT).at("/legs/0/status").asString()).isEqualTo("captured");
    }

    @ParameterizedTest
    @CsvSource({"499, compensated", "500, compensating"})
    void andAPartialReversalOfOverHalfItsCapture(long chargeback, String ending) {
        storeErrorForTheRestOf(chargeback);
        assertThat(status(CHECKOUT)).isEqualTo(ending);
        assertThat(made(OperationType.REFUND)).hasSize(ending.equals("compensated") ? 1 : 0);
    }

    @Test
    void andASmallerOneOnceItsDisputeIsWon() {
        storeErrorForTheRestOf(500);
        tell("chargeback_reversal", 500);
        time.passMs(60_000);
        assertThat(status(CHECKOUT)).isEqualTo("compensated");
        assertThat(made(OperationType.REFUND)).map(OperationRecord::amount).containsExactly(1000L);
    }

    /** Its key may be completed after a win, and every larger one would then be declined for good. */
    @Test
    void butNoPartialReversalDoesWithoutBounds() {
        profile = NO_BOUNDS;
        storeErrorForTheRestOf(100);
        tell("chargeback_reversal", 100);
        time.passMs(20_000);
        assertThat(made(OperationType.REFUND)).isEmpty();
        assertThat(world.client().get("/v1/stuck-checkouts").findValuesAsString("cause"))
                .containsExactly("needs_operator");
    }

    /** A chargeback comes while the whole reversal is throttled, and the first key for the rest stores an error. */
    private void storeErrorForTheRestOf(long chargeback) {
        declare(profile);
        String[] spoiled = {""};
        world.gateway().intercept(request -> {
            if (!request.target().equals("/v1/refunds")) {
                return null;
            }
            if (reversal.isMissingNode()) {
                reversal = Json.MAPPER.readTree(request.body());
                tell("chargeback", chargeback);
            }
            if (keyOf(request).endsWith(":1")) {
                return json(429, "{}");
            }
            spoiled[0] = spoiled[0].isEmpty() ? keyOf(request) : spoiled[0];
            return keyOf(request).equals(spoiled[0]) ? STORED_ERROR : null;
        });
        world.client().await("PUT", CHECKOUT, """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_decline_second_capture", "legs": [
                 {"seller": "a", "amount": 1000}, {"seller": "b", "amount": 1000}]}""");
        time.passMs(59_000);
    }

    private void tell(String fact, long amount) {
        world.gateway().callBack("""
                {"operation": {"id": "op_%s", "type": "%1$s", "status": "succeeded", "reference": "%s",
                 "amount": %d, "currency": "USD", "parent": "%s"}}""".formatted(
                        fact,
                        reversal.path("reference").asString().replace(":x:", ":c:"),
                        amount,
                        reversal.path("capture").asString()));
    }

    private static String keyOf(Request request) {
        return String.valueOf(request.headers().get("idempotency-key"));
    }
}

package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;

/** How a restored cluster voids holds. */
class RestoredHoldsTest {
    private final Shop shop = new Shop();

    @Test
    void aCaptureKeepsItsIdSoThatItsRepeatMatchesAndAnotherParcelDoesNot() {
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.backUp();
        assertThat(captureParcel("first").status()).isEqualTo(200);
        shop.restoreAndPromote();
        shop.steps.resume("{}");

        assertThat(captureParcel("second").text("code")).isEqualTo("leg_already_captured");
        assertThat(captureParcel("first").body().at("/legs/0/capture/id").asString())
                .isEqualTo("first");
    }

    private Reply captureParcel(String id) {
        return shop.call("POST", "/v1/checkouts/c/legs/a/capture?wait=5", "{\"amount\": 500, \"id\": \"" + id + "\"}");
    }

    @Test
    void aSecondOneThatCallsBackLongAfterTheRestoreIsVoided() {
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        assertThat(shop.call("DELETE", "/v1/restore", "").status()).isEqualTo(200);
        orderWithAHoldThatComesAfterMs(1_000_000);
        shop.world.time().passMs(1_010_000);
        assertThat(shop.made(OperationType.VOID)).isEmpty();

        String late = shop.made(OperationType.AUTHORIZATION).getLast().id();
        shop.world.gateway().callBack("""
                {"operation": {"id": "%s", "type": "authorization", "status": "succeeded", "reference": "%s:a:c::1",
                 "amount": 1000, "currency": "USD"}}""".formatted(
                        late, shop.world.placement().orElseThrow().clusterName()));
        shop.world.time().passMs(30_000);

        assertThat(shop.made(OperationType.VOID)).map(OperationRecord::parent).containsExactly(late);
    }

    @Test
    void aSecondOneThatTheBackupWatchesForWaitsForTheResume() {
        orderWithAHoldThatComesAfterMs(400_000);
        shop.world.time().passMs(100_000);
        shop.backUp();
        shop.restoreAndPromote();
        shop.world.time().passMs(1_000_000);
        assertThat(shop.made(OperationType.AUTHORIZATION)).hasSize(2);
        assertThat(shop.made(OperationType.VOID)).isEmpty();

        shop.steps.resume("{}");
        shop.world.time().passMs(30_000);

        assertThat(shop.made(OperationType.VOID)).hasSize(1);
    }

    @Test
    void aFirstVoidThatWaitsIsNotCountedAsFailing() {
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.refuse("/v1/voids", 502);
        shop.post("c/confirm");

        assertThat(shop.postOnce("c/cancel").text("detail")).contains("yet to confirm the void");
        shop.world.time().passMs(10_000);

        assertThat(shop.world.machines())
                .map(machine -> shop.world
                        .client()
                        .await(() -> machine, "GET", "/metrics", "")
                        .body()
                        .asString())
                .allSatisfy(metrics -> assertThat(metrics).containsPattern("(?m)^tpay_failing_undoings 0"));
    }

    private void orderWithAHoldThatComesAfterMs(long delayMs) {
        shop.world.gateway().control("PUT", "/sim/breaches", "{\"error_completes_ms\": " + delayMs + "}");
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        shop.order("c", "", "a");
        shop.world.gateway().setWeather(Weather.INSTANT);
    }
}

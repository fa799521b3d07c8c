package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Reply;

/** Calls of a restored cluster that the gateway rejects, perhaps only because the lost cluster has used their keys. */
class RejectedAfterRestoreTest {
    private final Shop shop = new Shop();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewRefundAndPayoutFailBeforeTheRestoreIsFinished(boolean leadersCrash) {
        shop.sell("c", "a", "b");
        shop.backUp();
        shop.world.gateway().showClosing();
        restore(false);
        shop.world
                .gateway()
                .intercept(request -> request.target().matches("/v1/(refunds|payouts)")
                        ? new Response(422, Headers.JSON, new byte[0])
                        : null);
        shop.payOut("a", "p", 0);
        shop.refund("c", "b", 100);
        shop.world.time().passMs(15_000);
        if (leadersCrash) {
            Restarts.ofLeader(shop.world, ShardKinds.LEDGER, "a");
        }
        shop.world.time().passMs(38_000);

        assertThat(List.of("/v1/sellers/a/payouts/p", "/v1/checkouts/c/refunds/r"))
                .map(path -> shop.call("GET", path, "").text("status"))
                .containsOnly("failed");
    }

    @ParameterizedTest
    @CsvSource({"600, 1, false", "700, 1, false", "700, 1, true", "700, 12, false", "700, 12, true"})
    void aLegWhoseCaptureMetStoredErrorsIsCapturedAnew(long amount, int failingS, boolean isFinished) {
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        capture(600, 0);
        shop.world.time().passMs(failingS * 1000L);
        restore(isFinished);

        assertThat(capture(amount, 8)).isEqualTo("captured");
        assertThat(shop.made(OperationType.CAPTURE))
                .map(OperationRecord::amount)
                .containsExactly(amount);
        shop.assertBooksAgree();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatIsRejectedUnderAnyKeyIsDeclinedInTime(boolean isFinished) {
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        restore(isFinished);
        shop.refuse("/v1/captures", 422);
        capture(700, 0);
        shop.world.time().passMs(55_000);

        assertThat(capture(700, 0)).isEqualTo("declined");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "12, true"})
    void theWholeOrderCanBeCapturedInstead(int failingS, boolean isFinished) {
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        capture(1000, 0);
        shop.world.time().passMs(failingS * 1000L);
        restore(isFinished);
        shop.post("c/confirm");
        shop.post("c/capture");

        assertThat(shop.call("GET", "/v1/checkouts/c?wait=8", "").text("status"))
                .isEqualTo("completed");
        assertThat(shop.made(OperationType.CAPTURE)).hasSize(2);
        shop.assertBooksAgree();
    }

    @Test
    void aCaptureThatTheSearchMissedIsNotMadeAgainUnderANewKey() {
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        shop.world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": 900000}");
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 900000, \"p99\": 900000}}"));
        capture(300, 1);
        restore(true);
        capture(400, 0);
        shop.world.time().passMs(120_000);

        assertThat(shop.made(OperationType.CAPTURE))
                .map(OperationRecord::amount)
                .containsExactly(300L);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "80, false", "80, true"})
    void aRefundThatMetStoredErrorsIsMadeAnew(int failingS, boolean isFinished) {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        shop.refund("c", "a", 100);
        shop.world.time().passMs(failingS * 1000L);
        shop.world.gateway().showClosing();
        restore(isFinished);
        shop.world.client().claimAllAreNew();
        shop.refund("c", "a", 100);
        shop.world.time().passMs(5000);

        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("succeeded");
        assertThat(shop.made(OperationType.REFUND)).hasSize(1);
        shop.assertBooksAgree();
    }

    @Test
    void itWaitsForAnOperatorIfTheGatewayClosesNoKeys() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        shop.refund("c", "a", 100);
        restore(true);
        shop.world.client().claimAllAreNew();
        shop.refund("c", "a", 100);
        shop.world.time().passMs(59_000);

        assertThat(shop.call("GET", "/v1/stuck-transfers", "").body().findValuesAsString("cause"))
                .containsExactly("needs_operator");
        assertThat(shop.made(OperationType.REFUND)).isEmpty();
    }

    @Test
    void howeverManyKeysItHadSpent() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        shop.world.gateway().onCall((_, request) -> {
            String key = request.headers().get("idempotency-key");
            if (key != null && key.endsWith(":r:1")) {
                IntStream.rangeClosed(2, 20)
                        .forEach(attempt -> shop.world.gateway().repeat(request, key + ':' + attempt));
            }
        });
        shop.refund("c", "a", 100);
        shop.world.gateway().showClosing();
        restore(false);
        shop.world.client().claimAllAreNew();
        shop.refund("c", "a", 100);
        shop.world.time().passMs(70_000);

        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("succeeded");
        assertThat(shop.made(OperationType.REFUND)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundThatIsRejectedUnderAnyKeyFailsWithinTheMinute(boolean isFinished) {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().showClosing();
        restore(isFinished);
        shop.refuse("/v1/refunds", 422);
        shop.refund("c", "a", 100);
        shop.world.time().passMs(70_000);
        Reply failed = shop.refund("c", "a", 100);

        assertThat(failed.text("status")).isEqualTo("failed");
        assertThat(Instant.parse(failed.text("finished_at")))
                .isBefore(Instant.parse(failed.text("created_at")).plusSeconds(60));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 900_000})
    void aRefundThatTheLostClusterMadeGetsNoNewKey(int searchLagMs) {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": " + searchLagMs + '}');
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 900000, \"p99\": 900000}}"));
        shop.refund("c", "a", 100);
        restore(true);
        shop.world.client().claimAllAreNew();
        shop.sell("later", "a");
        shop.refund("c", "a", 100);
        shop.world.time().passMs(120_000);

        assertThat(shop.made(OperationType.REFUND)).hasSize(1);
        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("pending");
    }

    @Test
    void aRepeatOfOneThatTheSearchHidesIsNotSentAtAll() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        shop.refund("c", "a", 100);
        restore(false);
        var none = new Response(200, Headers.JSON, "{\"operations\": []}".getBytes(StandardCharsets.UTF_8));
        shop.world.gateway().intercept(request -> request.target().matches(".*reference=.*:r:.*") ? none : null);

        assertThat(shop.refund("c", "a", 100).text("code")).isEqualTo("old_era");
    }

    @Test
    void aLegThatWasDeclinedAfterItsShopperPassedStaysSo() {
        Reply waiting = shop.call("PUT", "/v1/checkouts/c?wait=5&until=action", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_3ds", "capture": "manual",
                 "three_d_secure": {"return_url": "shop://back"},
                 "legs": [{"seller": "a", "amount": 1000}, {"seller": "b", "amount": 1000}]}""");
        capture(600, 0);
        shop.backUp();
        shop.refuse("/v1/captures", 422);
        String page = URI.create(waiting.body().at("/action/url").asString()).getPath();
        shop.world.gateway().control("POST", page + "/pass", "");
        shop.world.time().passMs(90_000);
        assertThat(capture(600, 0)).isEqualTo("declined");
        restore(false);
        shop.world.time().passMs(60_000);

        assertThat(capture(600, 0)).isEqualTo("declined");
        shop.post("c/confirm");
        shop.post("c/legs/b/capture");
        assertThat(shop.call("GET", "/v1/checkouts/c?wait=5", "").text("status"))
                .isEqualTo("completed");
        assertThat(shop.made(OperationType.CAPTURE))
                .map(OperationRecord::seller)
                .containsExactly("b");
        shop.assertBooksAgree();
    }

    private void restore(boolean finishes) {
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        if (finishes) {
            assertThat(shop.call("DELETE", "/v1/restore", "").status()).isEqualTo(200);
            shop.world.time().passMs(2000);
        }
    }

    /** Gives the leg's status. */
    private String capture(long amount, int waitS) {
        return shop.call("POST", "/v1/checkouts/c/legs/a/capture?wait=" + waitS, "{\"amount\": " + amount + '}')
                .body()
                .at("/legs/0/status")
                .asString();
    }
}

package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;

/** A restore takes longer than the gateway keeps keys, and the search misses what the lost cluster left pending. */
class ForgottenKeyTest {
    static final Weather WITH_BANK =
            Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 400000, \"p99\": 400000}}");

    private static final Response NOTHING = new Response(200, Headers.JSON, "{\"operations\": []}".getBytes(UTF_8));

    private final Shop shop = Shop.withKeysKeptFor(60_000);

    private Reply ask(OperationType type) {
        return type == OperationType.REFUND ? shop.refund("c", "a", 400) : shop.payOut("a", "r", 1);
    }

    private void restoreAndResume(String resume) {
        shop.restore(request -> request.target().matches("/v1/operations\\?.*:r:1") ? NOTHING : null);
        shop.steps.promote();
        shop.world.time().passMs(70_000);
        shop.steps.resumeSales(resume);
        shop.steps.nameKnownGateways();
    }

    private void sellFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            shop.sell("other-" + shop.world.time().nowMs(), "z");
            shop.world.time().passMs(1000);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUND", "PAYOUT"})
    void oneThatWasOpenInTheBackupIsPaidOnce(OperationType type) {
        // A new leader would leave so short-lived a key to an operator.
        shop.world.awaitLeadersInPlace();
        shop.sell("c", "a");
        shop.refuse(type == OperationType.REFUND ? "/v1/refunds" : "/v1/payouts", 503);
        ask(type);
        shop.backUp();
        shop.world.gateway().setWeather(WITH_BANK);
        shop.world.gateway().intercept(_ -> null);
        shop.world.time().passUntil(() -> !shop.made(type).isEmpty(), 20_000);
        assertThat(shop.made(type)).hasSize(1);

        restoreAndResume("{\"unsent\": \"send\"}");
        sellFor(40);

        assertThat(shop.made(type)).hasSize(1);
    }

    @Test
    void aRefundThatIsMadeAgainIsPaidOnce() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(WITH_BANK);
        ask(OperationType.REFUND);
        restoreAndResume("{}");
        shop.world.client().claimAllAreNew();

        assertThat(ask(OperationType.REFUND).text("status")).isEqualTo("pending");
        sellFor(40);

        assertThat(shop.made(OperationType.REFUND)).hasSize(1);
    }

    @Test
    void anOrderThatTheSearchMissesIsNotCalledUnmade() {
        shop.backUp();
        shop.sell("c", "a");
        shop.restore(request -> request.target().matches("/v1/operations\\?.*:c:.*") ? NOTHING : null);
        shop.steps.promote();
        shop.steps.await("can_resume");

        assertThat(shop.order("c", "", "a").text("code")).isEqualTo("not_shown");
    }

    @Test
    void aCaptureThatOnlyTheSearchCouldShowWaitsOnlyUntilThePayoutsAreOpened() {
        backUpAHoldWithoutListedCaptures("a");
        restoreAndResume("{}");
        shop.post("c/confirm");
        shop.post("c/capture");
        sellFor(10);
        assertThat(capturesOfC()).isZero();

        shop.steps.openPayouts();
        sellFor(15);

        assertThat(shop.post("c/capture").text("status")).isEqualTo("completed");
        assertThat(capturesOfC()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHiddenCaptureThatTheListOrTheFeedShowsLaterIsNotMadeAgain(boolean isListed) {
        backUpAHoldWithoutListedCaptures("a", "b");
        loseAHiddenCapture();
        shop.steps.nameKnownGateways();
        if (isListed) {
            shop.world.gateway().intercept(_ -> null);
            listCapture("c:a");
        } else {
            shop.world.time().passMs(400_000);
        }
        shop.steps.openPayouts();
        shop.call("DELETE", "/v1/restore", "");

        sellFor(5);
        shop.postOnce("c/confirm");
        shop.postOnce("c/legs/a/capture");
        sellFor(40);

        assertThat(capturesOfC()).isOne();
    }

    @Test
    void aListedCaptureIsNotMadeAgainThoughAnotherLegsIsOpen() {
        backUpAHoldWithoutListedCaptures("a", "b", "d");
        loseAHiddenCapture();
        shop.post("c/confirm");
        shop.postOnce("c/legs/b/capture");
        shop.world.gateway().intercept(_ -> null);
        listCapture("c:a");
        shop.steps.openPayouts();
        shop.call("DELETE", "/v1/restore", "");

        sellFor(5);
        shop.postOnce("c/legs/a/capture");
        sellFor(40);

        assertThat(capturesOfC()).isEqualTo(2);
    }

    @Test
    void aListedCaptureOfANewOrderPutsItInNoDoubt() {
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.post("c/legs/a/capture");
        listCapture("c:a");

        assertThat(shop.post("c/legs/b/capture").text("status")).isEqualTo("completed");
    }

    private void loseAHiddenCapture() {
        shop.world.gateway().setWeather(WITH_BANK);
        shop.post("c/legs/a/capture");
        shop.restore(request -> request.target().matches("/v1/operations\\?.*:c:c:a.*") ? NOTHING : null);
        shop.steps.promote();
        shop.steps.await("can_resume");
        assertThat(shop.post("c/legs/a/capture").status()).isEqualTo(409);
        shop.world.time().passMs(70_000);
        shop.steps.resumeSales("{}");
    }

    private void listCapture(String leg) {
        shop.steps.nameKnownGateways();
        String cluster = shop.world.placement().orElseThrow().clusterName();
        shop.steps.require("pending", "{\"references\": [\"%s:c:%s:1\"]}".formatted(cluster, leg));
    }

    private void backUpAHoldWithoutListedCaptures(String... sellers) {
        Machine first = shop.world.machines().getFirst();
        first.declare(new GatewayProfile(30_000, 2000, false, true));
        first.kill();
        first.start();
        shop.world.time().passMs(20_000);
        shop.order("c", Shop.MANUAL, sellers);
        shop.backUp();
    }

    private long capturesOfC() {
        return shop.made(OperationType.CAPTURE).stream()
                .filter(each -> "c".equals(each.checkout()))
                .count();
    }

    @Test
    void aNewRefundWaitsOnlyUntilThePayoutsAreOpened() {
        shop.sell("c", "a");
        shop.backUp();
        restoreAndResume("{}");
        ask(OperationType.REFUND);
        sellFor(10);
        assertThat(shop.made(OperationType.REFUND)).isEmpty();

        shop.steps.openPayouts();
        sellFor(15);

        assertThat(ask(OperationType.REFUND).text("status")).isEqualTo("succeeded");
    }
}

package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;

/** Payments stop waiting for a store that is down. Nothing is confirmed that a restore from it would lose unawares. */
class MissedSwitchTest extends ArchivedShop {
    private final List<String> events = new ArrayList<>();

    @BeforeEach
    void archiveASaleAndAHold() {
        Enabling.atOnce(world);
        world.receiveWebhooks((request, respond) -> {
            events.add(new String(request.body(), UTF_8));
            respond.accept(new Response(204, Headers.NONE, new byte[0]));
        });
        shop.call("PUT", "/v1/webhooks/shop", "{\"url\": \"http://shop/hooks\"}");
        sell(1);
        shop.order("held", Shop.MANUAL, "a");
        time.passMs(5000);
        events.clear();
        store.cutOff(_ -> true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workThatLeavesNoTraceIsNotConfirmed(boolean replaces) {
        leaveTheStore(replaces);

        assertThat(placeHold().status()).isEqualTo(504);
        assertThat(once("POST", "/v1/checkouts/held/cancel").status()).isEqualTo(504);
        assertThat(once("POST", "/v1/intake/refunds/pause").status()).isEqualTo(504);
        assertThat(once("GET", "/v1/checkouts/held").status()).isEqualTo(503);
        assertThat(events).isEmpty();
    }

    @Test
    void norIsAPayoutMadeThatNeitherArchiveHas() {
        leaveTheStore(true);

        assertThat(once("PUT", "/v1/sellers/a/payouts/p", "{\"currency\": \"USD\", \"amount\": 100}")
                        .status())
                .isEqualTo(503);
        assertThat(shop.made(OperationType.PAYOUT)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void itIsOnceTheFeedShowsACaptureThatTheStoreLacks(boolean replaces, boolean capturesTheHold) {
        leaveTheStore(replaces);
        if (capturesTheHold) {
            shop.post("held/capture");
        } else {
            sell(1);
        }
        assertThat(placeHold().status()).isEqualTo(200);
        world.machines().forEach(Machine::destroy);
        store.cutOff(_ -> false);

        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(operator.tryToPromote().text("stage")).isEqualTo("replaying");
    }

    /** A short stall moves the checkout leader's ticks, at which its gate opens, away from the directory's. */
    @ParameterizedTest
    @ValueSource(ints = {110, 135, 160, 185})
    void aSoleSaleRightAfterTheSwitchIsEnough(int stallMs) {
        Runnable goOn = leaderOfCheckouts().holdTimers();
        time.passMs(stallMs);
        goOn.run();
        shop.call("PUT", Enabling.PATH, Enabling.waiting(false));
        long deadlineMs = time.nowMs() + 60_000;
        while (!status().path("state").asString().equals("open")) {
            assertThat(time.nowMs()).isLessThan(deadlineMs);
            time.passMs(1);
        }
        sell(1);

        assertThat(placeHold().status()).isEqualTo(200);
    }

    /** The store has it at its first attempt, whose captures may leave unrecorded. */
    @Test
    void theCaptureOfAStoredOrderThatWasRetriedShowsNothing() {
        store.cutOff(_ -> false);
        world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        shop.order("retried", "\"timeout_s\": 900,", "a");
        world.gateway().setWeather(Weather.INSTANT);
        store.cutOff(_ -> true);
        leaveTheStore(false);
        time.passMs(180_000);

        assertThat(shop.made(OperationType.CAPTURE)).hasSize(2);
        assertThat(placeHold().status()).isEqualTo(504);
    }

    /** Only the leader that took the sale looks for its row. */
    @Test
    void aLeaderKeepsItsShardUntilTheFeedShowsTheSale() {
        store.cutOff(_ -> false);
        world.awaitLeadersInPlace();
        Machine preferred = leaderOfCheckouts();
        preferred.kill();
        time.passMs(5000);
        store.cutOff(_ -> true);
        trail("open");
        world.gateway().intercept(request -> request.target().startsWith("/v1/settlements") ? Shop.DOWN : null);
        orderAt(leaderOfCheckouts(), "sole");
        preferred.start();
        time.passMs(20_000);
        assertThat(shop.made(OperationType.CAPTURE)).hasSize(2);

        world.gateway().intercept(_ -> null);
        assertThat(placeHold().status()).isEqualTo(200);
    }

    /** Its row waits for an open saga, and so makes no break. */
    @Test
    void aPromotionFindsACaptureThatAStoredOrderHadYetToAskFor() {
        store.cutOff(_ -> false);
        world.gateway().intercept(request -> request.target().equals("/v1/authorizations") ? Shop.DOWN : null);
        shop.order("late", "\"three_d_secure\": {\"return_url\": \"shop://back\"},", "a");
        store.cutOff(_ -> true);
        leaveTheStore(false);
        world.gateway().intercept(_ -> null);
        time.passMs(30_000);
        assertThat(shop.made(OperationType.CAPTURE)).hasSize(2);

        world.machines().forEach(Machine::destroy);
        store.cutOff(_ -> false);
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(operator.tryToPromote(ArchiveOperator.AS_WHOLE).text("code")).isEqualTo("payments_missing");
    }

    private void leaveTheStore(boolean replaces) {
        if (replaces) {
            world.storeAt(MemoryStore.OTHER_URL).refuseWrites(name -> name.contains("/base/"));
            replaceBy(MemoryStore.OTHER_URL, true);
        } else {
            trail("open");
        }
        time.passMs(30_000);
    }

    private Reply placeHold() {
        return once("PUT", "/v1/sellers/a/payout-holds/h", "{\"reason\": \"a check\"}");
    }
}

package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** A webhook's receiver works through its queue one request at a time, whether or not the sender still waits. */
class SlowReceiverTest {
    private static final long TIMEOUT_MS = 15_000;
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 900}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(12, 1));
    private final Set<String> takenInTime = new HashSet<>();
    private long proxyTimeoutMs = Long.MAX_VALUE;
    private long freeAtMs;
    private int requests;
    private int sales;
    private int quickOneIn = Integer.MAX_VALUE;

    @Test
    void oneThatTakesLongerThanItsProxyWaitedInAnOutageCatchesUp() {
        expectToCatchUpAfterAnOutage(2800);
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, 1400, 1900, 2300})
    void soDoesOneThatTakesNearlyAsLong(long takesMs) {
        expectToCatchUpAfterAnOutage(takesMs);
    }

    @Test
    void evenIfItAnswersSomeAtOnce() {
        quickOneIn = 10;
        expectToCatchUpAfterAnOutage(1400);
    }

    /** Afterwards it takes any number of events at once. */
    private void expectToCatchUpAfterAnOutage(long takesMs) {
        answer(204, 20);
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        world.client().await("PUT", "/v1/webhooks/slow", "{\"url\": \"http://shop/slow\"}");
        sell(200, 50);
        answer(504, 2000);
        sell(600, 75);
        answer(204, takesMs);
        time.passMs(60_000);

        assertThat(takenInTime.size()).isEqualTo(sales);
    }

    private void answer(int status, long afterMs) {
        world.receiveWebhooks((request, respond) -> {
            if (status == 204) {
                takenInTime.add(request.headers().get("webhook-id"));
            }
            time.afterMs(
                    status == 204 && ++requests % quickOneIn == 0 ? 1 : afterMs,
                    () -> respond.accept(new Response(status, Headers.NONE, new byte[0])));
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {600_000, 10_000, 5000})
    void itCatchesUpWithABurstWhileSalesGoOn(long proxyWaitsMs) {
        proxyTimeoutMs = proxyWaitsMs;
        receiveEvery(100);
        sell(1000, 10);
        sell(3600, 200);
        time.passMs(2000);

        assertThat(takenInTime).hasSize(sales);
    }

    @Test
    void oneThatAnswersEveryWindowInTimeGetsNoRepeats() {
        receiveEvery(25);
        sell(2000, 5);
        time.passMs(120_000);

        assertThat(takenInTime).hasSize(sales).hasSize(requests);
    }

    private void receiveEvery(long workMs) {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        world.receiveWebhooks((request, respond) -> {
            requests++;
            freeAtMs = Math.max(freeAtMs, time.nowMs()) + workMs;
            long tookMs = freeAtMs - time.nowMs();
            if (tookMs < Math.min(TIMEOUT_MS, proxyTimeoutMs)) {
                takenInTime.add(request.headers().get("webhook-id"));
            }
            Response answer = new Response(tookMs < proxyTimeoutMs ? 204 : 504, Headers.NONE, new byte[0]);
            time.afterMs(Math.min(tookMs, proxyTimeoutMs), () -> respond.accept(answer));
        });
        world.client().await("PUT", "/v1/webhooks/slow", "{\"url\": \"http://shop/slow\"}");
        // A new cluster still moves its leaders, and a new leader sends some events again.
        time.passMs(30_000);
    }

    private void sell(int count, long gapMs) {
        for (int left = count; left > 0; left--) {
            world.client().insist("PUT", "/v1/checkouts/c" + sales++, ORDER, _ -> {});
            time.passMs(gapMs);
        }
    }
}

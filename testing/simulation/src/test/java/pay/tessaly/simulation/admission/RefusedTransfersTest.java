package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** Refunds and payouts are spread over several shards, so each node sees only a few of their refusals. */
class RefusedTransfersTest extends ShopWorld {
    RefusedTransfersTest() {
        super(6, 3);
    }

    @Test
    void aLimitOnRefundsShowsThoughItComesInWindows() {
        shop.sell(100, 8000);
        takeThirtyRefundsInEachTenSeconds();
        Refunds refunds = askForRefunds(500, 100);
        shop.sell(10, 120_000);

        refunds.expectNoneLate();
        assertThat(refunds.made()).hasSizeGreaterThan(150);
    }

    private void takeThirtyRefundsInEachTenSeconds() {
        Map<Long, Integer> asked = new HashMap<>();
        world.gateway().intercept(request -> {
            long second = time.nowMs() / 1000;
            return request.target().equals("/v1/refunds") && asked.merge(second / 10, 1, Integer::sum) > 30
                    ? new Response(429, Headers.of("retry-after", Long.toString(10 - second % 10)), new byte[0])
                    : null;
        });
    }

    @Test
    void noRefundLosesEveryTurnAtAVerySlowService() {
        shop.sell(100, 8000);
        takeOneRefundEvery(2000);
        Refunds refunds = askForRefunds(800, 200);
        shop.sell(10, 230_000);

        refunds.expectNoneLate();
    }

    @Test
    void straysThatBroughtALimitDoNotSlowARunForAMinute() {
        shop.creditSellers(3000);
        front.refuseAtRandom(0.2);
        shop.sell(100, 15_000);
        world.client().await("PUT", "/v1/payout-runs/daily", "{\"currency\": \"USD\"}");
        shop.sell(100, 50_000);

        assertThat(world.client().get("/v1/payout-runs/daily").path("status").asString())
                .isEqualTo("completed");
    }
}

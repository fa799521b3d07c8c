package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;

/** An operator keeps payouts paused through the resume, until the lost cluster's pending ones have ended. */
class PausedRecoveryTest {
    private static final String BREAKS = "/v1/reconciliation/breaks";

    private final Shop shop = new Shop();

    @Test
    void aLostPayoutIsBookedOnceItIsPaid() {
        resumeBesidePendingPayout();
        shop.world.time().passMs(250_000);

        assertThat(shop.steps.book().number("booked")).isOne();
        assertThat(shop.payable("a")).isZero();
        shop.world
                .client()
                .call("PUT", "/v1/sellers/b/payouts/p", "{\"currency\": \"USD\", \"amount\": 1000}", _ -> {});
        shop.assertBooksAgree();
        assertThat(shop.made(OperationType.PAYOUT))
                .as("the pause still stops a new one")
                .hasSize(1);
    }

    @Test
    void afterTheFinishItsBreakIsChargedToTheSeller() {
        resumeBesidePendingPayout();
        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(250_000);
        String id = shop.world.client().get(BREAKS).at("/breaks/0/id").asString();
        shop.call("POST", BREAKS + '/' + id + "/resolve", "{\"resolution\": \"seller\", \"note\": \"lost payout\"}");

        shop.assertBooksAgree();
        assertThat(shop.payable("a")).isZero();
    }

    private void resumeBesidePendingPayout() {
        shop.sell("c", "a", "b");
        shop.backUp();
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 200000, \"p99\": 200000}}"));
        shop.payOut("a", "p", 1);
        shop.restore();
        shop.call("POST", "/v1/intake/payouts/pause", "");
        shop.steps.promote();
        shop.steps.resume("{}");
        assertThat(shop.payable("a")).isEqualTo(1000);
    }
}

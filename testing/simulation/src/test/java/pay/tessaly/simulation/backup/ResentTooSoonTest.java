package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;

/** What a restored cluster gets wrong about requests that are sent again as the manual says. */
class ResentTooSoonTest {
    private final Shop shop = new Shop();

    @Test
    @ExpectedToFail(value = "release-refused-for-good-after-restore", withExceptions = AssertionError.class)
    void aReleaseWaitsForItsCheckoutsLookUp() {
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok",
                 "legs": [{"seller": "a", "amount": 1000, "payable_on_release": true}]}""";
        shop.backUp();
        shop.call("PUT", "/v1/checkouts/c?wait=5", order);
        shop.call("POST", "/v1/checkouts/c/legs/a/release", "");
        shop.restoreAndPromote();
        shop.call("PUT", "/v1/checkouts/c", order);

        assertThat(shop.call("POST", "/v1/checkouts/c/legs/a/release", "").status())
                .isEqualTo(200);
    }

    @Test
    @ExpectedToFail(value = "restored-capture-never-times-out", withExceptions = AssertionError.class)
    void aCaptureThatStaysPendingIsGivenUp() {
        shop.order("c", Shop.MANUAL + "\"timeout_s\": 30,", "a");
        shop.backUp();
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 900000, \"p99\": 900000}}"));
        shop.post("c/capture");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.post("c/capture");
        shop.world.time().passMs(90_000);

        assertThat(shop.call("GET", "/v1/checkouts/c", "").text("status")).startsWith("compensat");
    }

    @Test
    @ExpectedToFail(value = "returned-refund-reads-failed-after-restore", withExceptions = AssertionError.class)
    void aRefundThatFailedLateStillReadsSucceeded() {
        shop.sell("c", "a");
        shop.backUp();
        shop.refund("c", "a", 100);
        String refund = shop.made(OperationType.REFUND).getFirst().id();
        shop.world.gateway().control("POST", "/sim/failures", "{\"operation\": \"" + refund + "\"}");
        shop.world.time().passMs(5000);
        shop.restoreAndPromote();

        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("succeeded");
    }
}

package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.Weather;
import tools.jackson.databind.JsonNode;

/** What support can find and give back while a payment isn't over. */
class WaitingPaymentsTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @BeforeEach
    void found() {
        world.found();
        // Leaders move once after the founding, and a new one learns of a pending operation only when it next asks.
        time.passMs(10_000);
    }

    @Test
    void aRefundOfALegThatIsBeingCapturedSucceedsUnderItsId() {
        order("tok_slow_capture", "'capture': 'manual',");
        call("POST", "/v1/checkouts/c/legs/s/capture", "");
        assertThat(call("POST", "/v1/checkouts/c/legs/s/cancel", "").text("code"))
                .isEqualTo("leg_already_captured");

        Reply refund = call("PUT", "/v1/checkouts/c/refunds/r?wait=5", "{'seller': 's', 'amount': 1000}");

        assertThat(refund.text("status")).isEqualTo("succeeded");
    }

    @Test
    void aFullRefundLeavesOutNoLegThatIsBeingCaptured() {
        call(
                "PUT",
                "/v1/checkouts/c",
                "{'shopper': 'u', 'currency': 'USD', 'payment_method': 'tok_slow_capture', 'capture': 'manual',"
                        + " 'legs': [{'seller': 's', 'amount': 1000}, {'seller': 't', 'amount': 50}]}");
        call("POST", "/v1/checkouts/c/legs/s/capture", "");
        time.passMs(60_000);
        call("POST", "/v1/checkouts/c/legs/t/capture", "");

        Reply refund = call("PUT", "/v1/checkouts/c/full-refunds/f?wait=5", "{}");

        assertThat(refund.text("status")).isEqualTo("succeeded");
        assertThat(refund.number("amount")).isEqualTo(1050);
    }

    @Test
    void aFullRefundTakesNoSmallerRefundForItsPart() {
        order("tok", "");
        call("PUT", "/v1/checkouts/c/refunds/f.all-1?wait=5", "{'seller': 's', 'amount': 10}");

        assertThat(call("PUT", "/v1/checkouts/c/full-refunds/f", "{}").text("code"))
                .isEqualTo("id_reused");
        assertThat(call("PUT", "/v1/checkouts/c/full-refunds/g?wait=5", "{}").number("amount"))
                .isEqualTo(990);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tok_3ds", "tok_slow_capture"})
    void aSearchFindsAnOperationThatIsNotDecided(String token) {
        order(token, "'three_d_secure': {'return_url': 'http://shop/back'},");
        String undecided = world.gateway().operations().getLast().id();

        JsonNode found = world.client().get("/v1/search/checkouts?gateway_operation=" + undecided);

        assertThat(found.get("checkouts"))
                .singleElement()
                .satisfies(each -> assertThat(each.has("finished_at")).isFalse());
    }

    @Test
    void andAPayoutThatIsPendingAtTheGateway() {
        order("tok", "");
        world.gateway().setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 2000, \"p99\": 2000}}"));
        call("PUT", "/v1/sellers/s/payouts/p", "{'currency': 'USD', 'amount': 1}");
        time.passMs(2500);
        String search = "/v1/search/payouts?gateway_operation="
                + world.gateway().operations().getLast().id();

        assertThat(world.client().get(search).findValuesAsString("status")).containsExactly("pending");
        time.passMs(60_000);
        assertThat(world.client().get(search).findValuesAsString("status")).containsExactly("paid");
    }

    private void order(String token, String more) {
        call(
                "PUT",
                "/v1/checkouts/c",
                "{'shopper': 'u', 'currency': 'USD', 'payment_method': '" + token + "', " + more
                        + " 'legs': [{'seller': 's', 'amount': 1000}]}");
        time.passMs(3000);
    }

    private Reply call(String method, String target, String json) {
        return world.client().await(method, target, json.replace('\'', '"'));
    }
}

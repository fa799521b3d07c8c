package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;

/** All nodes restart, and nothing has settled at the second gateway. */
class UnusedGatewayTest {
    private final TwoPayers shop = new TwoPayers();

    @Test
    void aLostFirstCallThereStopsNoOtherGateway() {
        shop.sell(1, "s", 100);
        shop.gateway(2).intercept(request -> request.method().equals("GET") ? null : Response.NO_ANSWER);
        assertThat(shop.call("PUT", "/v1/sellers/s/payouts/p", "{'currency':'USD','amount':50,'gateway':'gateway-2'}")
                        .status())
                .isEqualTo(202);
        shop.restartAll();

        assertThat(shop.world.client().get("/v1/checkouts/c0").path("status").asString())
                .isEqualTo("completed");
    }

    @Test
    void itsEntryCanBeMendedWhileTheShardsWaitForAFeed() {
        shop.sell(1, "s", 100);
        shop.time.passMs(5000);
        byte[] profile = """
                {"account": "%s", "key_ttl_ms": 86400000, "held_up_ms": 30000, "search_lag_ms": 2000,
                 "lists_captures": true, "promises_bounds": true}""".formatted(shop.gateway(2).account()).getBytes(StandardCharsets.UTF_8);
        shop.gateway(2)
                .intercept(request ->
                        request.target().equals("/v1/profile") ? new Response(200, Headers.JSON, profile) : null);
        shop.gateway(1).intercept(_ -> Response.NO_ANSWER);
        shop.restartAll();

        assertThat(shop.call(
                                "PUT",
                                "/v1/gateways/gateway-2",
                                CardGateway.resourceOf(1).replace(CardGateway.KEY, "another"))
                        .status())
                .isEqualTo(200);
    }
}

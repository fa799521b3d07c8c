package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

class GatewayHealthTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @Test
    void anOperationThatIsKnownToBePendingIsNoUnknownOutcome() {
        world.found();
        world.client().await("PUT", "/v1/checkouts/c", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_slow_capture", "legs": [{"seller": "s", "amount": 900}]}""");
        time.passMs(2000);
        world.gateway().intercept(_ -> new Response(502, Headers.NONE, new byte[0]));
        time.passMs(8000);
        world.gateway().intercept(_ -> null);
        time.passMs(12_000);

        JsonNode overview = world.client().get("/v1/overview");
        assertThat(overview.at("/gateway/open_calls").asInt()).isOne();
        assertThat(overview.at("/unknown_outcomes/count").asInt()).isZero();
    }

    @Test
    void anOutageReadsAsDownThroughout() {
        world.found();
        assertThat(world.gateway()
                        .control("PUT", "/sim/weather", "{\"preset\": \"silent\"}")
                        .status())
                .isEqualTo(200);
        world.client().await("PUT", "/v1/checkouts/c", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 900}]}""");
        time.passMs(20_000);

        List<String> shown = new ArrayList<>();
        for (int second = 0; second < 90; second++) {
            shown.add(world.client().get("/v1/overview").at("/gateway/health").asString());
            time.passMs(1000);
        }

        assertThat(shown).containsOnly("down");
    }
}

package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A checkout has given a key up at a gateway, which is then retired and refuses every request. Its next search is due after 30 minutes. */
class SearchesAtRetiredGatewayTest {
    private static final long MINUTE_MS = 60_000;

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 0, 1, 1, 1, 20_000, 86_400_000, 0));
    private final List<Request> searches = new ArrayList<>();

    @BeforeEach
    void giveAKeyUp() {
        world.addSpareGateway();
        world.found();
        put("/v1/gateways/b", CardGateway.resourceOf(1));
        CardGateway gateway = world.gateways().get(1);
        gateway.setWeather(Weather.parse("{\"error_500_before\": 1}"));
        put("/v1/checkouts/x", """
                {"shopper": "u", "currency": "USD", "legs": [{"seller": "s", "amount": 1000}],
                 "payment_methods": [{"gateway": "b", "token": "t"}]}""");
        time.passMs(100);
        gateway.setWeather(Weather.INSTANT);
        time.passMs(20 * MINUTE_MS);
        put("/v1/gateways/b", "{\"state\": \"retired\"}");
        gateway.intercept(request -> {
            if (request.target().startsWith("/v1/operations?")) {
                searches.add(request);
            }
            return new Response(401, Headers.NONE, new byte[0]);
        });
    }

    private void put(String path, String json) {
        var reply = world.client().await("PUT", path, json);
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
    }

    @Test
    void aSearchThatIsRefusedGivesItsPlaceUpAfterAnHour() {
        time.passMs(75 * MINUTE_MS);
        assertThat(searches).isNotEmpty();
        searches.clear();

        time.passMs(5 * MINUTE_MS);

        assertThat(searches).isEmpty();
    }

    @Test
    void aClosedAccountIsNotSearched() {
        put("/v1/gateways/b", "{\"state\": \"closed\"}");

        time.passMs(15 * MINUTE_MS);

        assertThat(searches).isEmpty();
    }
}

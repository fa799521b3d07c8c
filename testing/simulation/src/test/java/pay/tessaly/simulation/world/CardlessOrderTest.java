package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.Weather;

class CardlessOrderTest {
    private static final String ORDER = """
        {"shopper": "u", "currency": "USD", "payment_method": "t", "capture": "%s",
         "legs": [{"seller": "s", "amount": 100, "funding": [{"source": "gift", "amount": %d}]}]}""";

    @Test
    void itIsSoldWhileARateLimitKeepsOtherOrdersOut() {
        Timeline time = new Timeline(1, null);
        World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));
        world.found();
        world.gateway().setWeather(Weather.parse("{\"capacity_x\": 10}"));
        List<Reply> replies = new ArrayList<>();
        for (int order = 0;
                order < 2000 && (replies.isEmpty() || replies.getLast().isSuccess());
                order++) {
            world.client().call("PUT", "/v1/checkouts/c" + order, ORDER.formatted("automatic", 99), replies::add);
            time.passMs(10);
        }
        assertThat(replies.getLast().status()).isEqualTo(429);

        List<Reply> cardless = new ArrayList<>();
        for (int order = 0; order < 10; order++) {
            world.client().call("PUT", "/v1/checkouts/g" + order, ORDER.formatted("manual", 100), cardless::add);
            time.passMs(200);
            world.client().call("POST", "/v1/checkouts/g" + order + "/capture", "", cardless::add);
        }
        time.passMs(2000);
        assertThat(cardless).hasSize(20).allMatch(Reply::isSuccess);
        assertThat(world.client().get("/v1/checkouts/g9").path("status").asString())
                .isEqualTo("completed");
    }
}

package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class SmallStandbyTest {
    private static final String ORDER = Shop.order(0, 4, "").replace("\"payment_method\": \"tok\"", """
            "payment_methods": [{"gateway": "gateway-1", "token": "t"}, {"gateway": "b", "token": "t"}]""");

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 0, 1, 3, 1, 1 << 20, 86_400_000, 0));

    @Test
    void aFailoverMovesOnlyWhatTheStandbyCanEndInTime() {
        world.addSpareGateway();
        world.found();
        world.client().await("PUT", "/v1/gateways/b", CardGateway.resourceOf(1).replaceFirst("\\{", "{\"rate\": 20, "));
        time.passMs(2000);
        List<String> accepted = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
            String path = "/v1/checkouts/c" + i;
            time.afterMs(
                    5L * i,
                    () -> world.client().call("PUT", path, ORDER, reply -> {
                        if (reply.isSuccess()) {
                            accepted.add(path);
                        }
                    }));
        }
        time.passMs(3000);
        world.gateway().setWeather(Weather.parse("{\"silent\": true}"));
        time.passMs(12_000);
        world.gateway().setWeather(Weather.parse("{}"));
        time.passMs(60_000);

        new Shop(world).expectAll(accepted.size(), accepted::get, "completed");
        assertThat(world.gateways().getLast().operations()).hasSizeGreaterThan(100);
    }
}

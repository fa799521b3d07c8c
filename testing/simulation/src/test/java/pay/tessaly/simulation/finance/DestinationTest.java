package pay.tessaly.simulation.finance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class DestinationTest {
    private static final String DESTINATION = "/v1/sellers/ann/destination";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withKeyTtlMs(86_400_000));

    @BeforeEach
    void found() {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
    }

    @Test
    void aLateCopyOfAnEarlierChangeRedirectsNothing() {
        assertThat(put(DESTINATION, "{'account': 'a'}").number("version")).isEqualTo(1);
        assertThat(put(DESTINATION, "{'account': 'b', 'if_version': 1}").number("version"))
                .isEqualTo(2);
        assertThat(put(DESTINATION, "{'account': 'c', 'if_version': 2}").number("version"))
                .isEqualTo(3);
        assertThat(put(DESTINATION, "{'account': 'c', 'if_version': 2}").number("version"))
                .isEqualTo(3);

        assertThat(put(DESTINATION, "{'account': 'a'}").text("code")).isEqualTo("destination_changed");
        assertThat(put(DESTINATION, "{'account': 'b', 'if_version': 1}").text("code"))
                .isEqualTo("destination_changed");
        assertThat(world.client().get(DESTINATION).path("account").asString()).isEqualTo("c");
        time.passMs(5000);
        assertThat(world.client().get("/v1/audit").findValuesAsString("type"))
                .filteredOn("destination.set"::equals)
                .hasSize(3);
    }

    @Test
    void aPendingPayoutKeepsItThroughARestartAndBarsAChange() {
        List<String> sent = new ArrayList<>();
        world.gateway().onCall((_, request) -> {
            if (request.target().equals("/v1/payouts")) {
                sent.add(new String(request.body(), UTF_8));
            }
        });
        put(
                "/v1/checkouts/c?wait=9",
                "{'shopper': 'u', 'currency': 'USD', 'payment_method': 't', 'legs': [{'seller': 'ann', 'amount': 900}]}");
        put(DESTINATION, "{'account': 'a'}");
        world.gateway().setWeather(Weather.parse("{\"silent\": true}"));
        put("/v1/sellers/ann/payouts/p", "{'currency': 'USD', 'amount': 900}");
        assertThat(put(DESTINATION, "{'account': 'b', 'if_version': 1}").text("code"))
                .isEqualTo("payout_open");

        world.machines().forEach(machine -> {
            machine.kill();
            machine.start();
        });
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(90_000);
        assertThat(world.client()
                        .get("/v1/sellers/ann/payouts/p")
                        .path("status")
                        .asString())
                .isEqualTo("paid");
        assertThat(sent).hasSizeGreaterThan(1).allMatch(body -> body.contains("\"destination_account\":\"a\""));
        assertThat(put(DESTINATION, "{'account': 'b', 'if_version': 1}").status())
                .isEqualTo(200);
    }

    private Reply put(String target, String body) {
        return world.client().await("PUT", target, body.replace('\'', '"'));
    }
}

package pay.tessaly.simulation.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

class WithheldFeedTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowThatIsOnlyWithheldOpensNoBreak(boolean hasEarlierRows) {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        if (hasEarlierRows) {
            world.client().await("PUT", "/v1/checkouts/first?wait=5", Probe.CHECKOUT);
        }
        time.passMs(10_000);
        WithheldFeed feed = new WithheldFeed(world);
        feed.withhold();
        world.gateway().rewriteAnswers(feed::cut);

        world.client().await("PUT", "/v1/checkouts/withheld?wait=5", Probe.CHECKOUT);
        time.passMs(90_000);
        JsonNode behind = world.client().get("/v1/reconciliation");
        assertThat(behind.path("reconciled").asBoolean()).isFalse();
        assertThat(behind.path("lag_ms").asLong()).isGreaterThan(85_000);

        world.gateway().rewriteAnswers((_, answer) -> answer);
        time.passMs(20_000);
        assertThat(world.client().get("/v1/reconciliation").path("reconciled").asBoolean())
                .isTrue();
        assertThat(world.client().get("/v1/reconciliation/breaks?status=all").path("breaks"))
                .isEmpty();
    }
}

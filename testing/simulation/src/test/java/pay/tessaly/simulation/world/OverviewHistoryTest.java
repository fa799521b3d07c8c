package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class OverviewHistoryTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));

    @Test
    void aNodeCanWaitForItsCluster() {
        Machine alone = world.addMachine();
        alone.start();
        alone.recordOverviews();
        time.passMs(30_000);

        assertThat(world.client().get("/healthz").path("status").asString()).isEqualTo("running");
    }

    @Test
    void aNodeThatRestartsStillShowsTheTimeBefore() {
        world.found();
        world.machines().forEach(Machine::recordOverviews);
        time.passMs(60_000);
        JsonNode before = world.client().get("/v1/overview/history");
        assertThat(before.findValuesAsString("url")).hasSize(3);

        Machine restarted = world.anyMachine();
        restarted.kill();
        restarted.start();
        time.passMs(20_000);

        Reply after = world.client().await(() -> restarted, "GET", "/v1/overview/history", "");
        assertThat(after.body().path("overviews"))
                .hasSize(before.path("overviews").size() + 2);
    }
}

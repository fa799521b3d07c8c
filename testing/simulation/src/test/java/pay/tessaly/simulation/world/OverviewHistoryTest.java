package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

    /** The fault ends at each second between two recordings. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeThatWasFrozenOrCutOffBlamesNoOther(boolean freezes) {
        ApiWorld api = new ApiWorld();
        api.world.machines().forEach(Machine::recordOverviews);
        Machine victim = api.world.machine("n1");
        for (int second = 0; second < 10; second++) {
            // Its shards have new leaders by the next recording.
            api.time.passMs(30_100 - api.time.nowMs() % 10_000);
            Runnable end = freezes ? victim.freeze() : api.cutOff(victim);
            api.time.passMs(40_000 + 1000 * second + 850);
            end.run();
            if (freezes) {
                JsonNode now = api.takes(victim, "GET /v1/overview").body();
                assertThat(now.at("/cluster/silent_nodes")).isEmpty();
                assertThat(now.at("/cluster/leaderless_shards").asInt()).isZero();
            }
        }
        api.time.passMs(20_000);

        List<JsonNode> history =
                api.takes(victim, "GET /v1/overview/history").body().findValues("cluster");
        assertThat(history)
                .extracting(each -> each.path("silent_nodes").toString())
                .containsOnly("[]", "[\"n1\"]");
        assertThat(history)
                .extracting(each -> each.path("leaderless_shards").asInt())
                .containsOnly(0);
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

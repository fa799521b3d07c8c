package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class RemovedNodeTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(4, 0).withShards(4, 4));

    @Test
    void keepsItsClientsUntilItIsEmpty() {
        world.found();
        Machine leaver = world.machine("n3");
        world.client().insist("DELETE", "/v1/cluster/nodes/n3", "", _ -> {});

        time.passUntil(() -> !leaver.node().whyNotReady().isEmpty(), 120_000);

        assertThat(leaver.node().whyNotReady()).contains("removed");
        assertThat(leaver.node().view().placement().shards()).noneMatch(shard -> shard.involves("n3"));
    }
}

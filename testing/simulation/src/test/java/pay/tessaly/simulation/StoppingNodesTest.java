package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class StoppingNodesTest {
    @ParameterizedTest
    @CsvSource({"n0,n1", "n1,n3", "n2,n4"})
    void twoNodesThatStopTogetherGiveTheirShardsToThoseThatStay(String one, String other) {
        Timeline time = new Timeline(1, null);
        World world = new World(
                time, Shape.small(time).withNodes(5, 0).withShards(10, 10).withReplicas(5, 5));
        world.found();
        time.passMs(15_000);
        List<Machine> stopping = List.of(world.machine(one), world.machine(other));
        stopping.forEach(machine -> machine.node().leave());
        time.passMs(1000);

        assertThat(stopping).allMatch(machine -> machine.node().leave());
        assertThat(world.placement().orElseThrow().shards())
                .map(Shard::id)
                .allMatch(shard -> world.machines().stream()
                        .anyMatch(machine -> machine.leads(shard) && !stopping.contains(machine)));
    }
}

package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.NodeLogs;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** An operator who is to put a lost folder back must be told whose. */
class HaltLogTest {
    private final List<String> lines = new ArrayList<>();
    private final Timeline time = new Timeline(1, lines::add);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));

    @Test
    void theLogNamesJustTheNodesThatLostData() {
        NodeLogs.during(time, () -> {
            world.found();
            world.client().await("PUT", "/v1/checkouts/sale?wait=9", Probe.CHECKOUT);
            Shard shard = world.placement().orElseThrow().shard(1);
            List<Machine> lost = List.of(world.machine(shard.node(0)), world.machine(shard.node(2)));
            lost.forEach(Machine::wipe);
            lost.forEach(Machine::start);
            time.passMs(30_000);

            String named = "two of its replicas, those on %s and %s, have lost".formatted(shard.node(0), shard.node(2));
            assertThat(lines.stream().filter(line -> line.contains("shard 1 is halted")))
                    .isNotEmpty()
                    .allMatch(line -> line.contains(named));
        });
    }
}

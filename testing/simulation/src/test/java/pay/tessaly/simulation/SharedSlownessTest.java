package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class SharedSlownessTest {
    @Test
    void disksThatAllSlowDownWithinASecondImpairNobody() {
        assertThat(LongStream.rangeClosed(1, 10).filter(SharedSlownessTest::impairsTheFirst))
                .isEmpty();
    }

    /** Most of the nodes have no busy shard. */
    private static boolean impairsTheFirst(long seed) {
        Timeline time = new Timeline(seed, null);
        World world = new World(time, Shape.small(time).withNodes(9, 0).withShards(1, 1));
        world.found();
        time.repeat(
                100,
                () -> true,
                () -> world.client().call("PUT", "/v1/checkouts/c" + time.nowMs(), Probe.CHECKOUT, _ -> {}));
        time.passMs(time.between(3000, 5000));
        Machine first = world.machine(world.placement().orElseThrow().shard(1).node(0));
        first.delayLogWrites(100);
        time.passMs(1000);
        world.machines().forEach(machine -> machine.delayLogWrites(100));
        return time.passUntil(() -> first.node().view().health().isImpaired(), 5000);
    }
}

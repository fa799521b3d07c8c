package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.Node;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** A node that can take no part is out of the quorums in time for a peer's restart. */
class WaitingPeerTest {
    private final Timeline time = new Timeline(1, null);

    private World foundedAt(FeatureLevel build) {
        World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1), build);
        world.found();
        return world;
    }

    @Test
    void aNodeThatRestartedBehindABadLinkKeepsNoPeerFromStarting() {
        World world = foundedAt(FeatureLevel.LATEST);
        Machine healthy = world.machine("n0");
        Machine ailing = world.machine("n2");
        world.wires().add(new Wires.Trouble(Set.of(healthy), Set.of(ailing), 1, 0, false));
        world.wires().add(new Wires.Trouble(Set.of(ailing), Set.of(healthy), 1, 0, false));
        restart(ailing);
        time.passMs(30_000);

        restart(healthy);

        assertServes(world);
    }

    /** Release 0.3 gives its leaders 5 s to let it stop. */
    @Test
    void aNodeOfTheOldReleaseCanRestartJustAfterAPeersDeath() {
        World world = foundedAt(FeatureLevel.V0_3);
        world.machine("n2").cutPower();
        time.passMs(1000);
        Node stopping = world.machine("n0").node();
        time.passUntil(stopping::leave, 5000);

        restart(world.machine("n0"));

        assertServes(world);
    }

    private static void restart(Machine machine) {
        machine.kill();
        machine.start();
    }

    private void assertServes(World world) {
        time.passMs(2000);
        assertThat(time.passUntil(
                        () -> world.machines().stream().anyMatch(machine -> machine.isUp() && machine.leads(1)), 8000))
                .isTrue();
    }
}

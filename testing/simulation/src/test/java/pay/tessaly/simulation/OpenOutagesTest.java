package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.script.OldDisks;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Outages that still lose data or need an operator. Each has its reason in {@code journal/bugs}. */
class OpenOutagesTest {
    private static final String SALE = "/v1/checkouts/sale";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1).withLogSegmentBytes(1 << 20));

    @BeforeEach
    void found() {
        world.found();
    }

    @Test
    @ExpectedToFail(value = "two-old-disks-look-healthy", withExceptions = AssertionError.class)
    void twoOldDisksLoseNothingWhileTheThirdNodeIsSilent() {
        String saved = new OldDisks(world).goBackUnseen();

        assertThat(world.client().await("GET", saved, "").status()).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(value = "majority-waits-for-operator", withExceptions = AssertionError.class)
    void twoOfThreeServeAfterABlackout() {
        world.client().await("PUT", SALE + "0?wait=9", Probe.CHECKOUT);
        world.machines().forEach(Machine::cutPower);
        world.machines().subList(0, 2).forEach(Machine::start);

        assertThat(getsALeader()).isTrue();
    }

    private boolean getsALeader() {
        return time.passUntil(() -> world.machines().stream().anyMatch(machine -> machine.leads(1)), 60_000);
    }
}

package pay.tessaly.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
    private static final int SALES = 40;

    /** What a few checkouts write to the log. */
    private static final int HOLE_BYTES = 1500;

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
        sell(1);
        world.machines().forEach(Machine::cutPower);
        world.machines().subList(0, 2).forEach(Machine::start);

        assertThat(getsALeader()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "damaged-logs-halt-needlessly", withExceptions = AssertionError.class)
    void logsWithHolesInDifferentPlacesRepairEachOther() {
        sell(SALES);
        time.passMs(3000);
        world.machines().forEach(Machine::cutPower);
        for (int node = 0; node < 3; node++) {
            Machine machine = world.machines().get(node);
            List<String> segments = machine.disk().list("log");
            String file = "log/" + segments.getLast();
            byte[] log = requireNonNull(machine.disk().read(file));
            int used = log.length;
            while (log[used - 1] == 0) {
                used--;
            }
            machine.disk().damage(file, used * (node + 1L) / 4, new byte[HOLE_BYTES]);
            machine.start();
        }

        assertThat(getsALeader()).isTrue();
    }

    private void sell(int count) {
        for (int number = 0; number < count; number++) {
            world.client().await("PUT", SALE + number + "?wait=9", Probe.CHECKOUT);
        }
    }

    private boolean getsALeader() {
        return time.passUntil(() -> world.machines().stream().anyMatch(machine -> machine.leads(1)), 60_000);
    }
}

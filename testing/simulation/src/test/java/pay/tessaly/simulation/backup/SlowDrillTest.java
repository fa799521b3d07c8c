package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class SlowDrillTest {
    @Test
    void aDrillCatchesUpWithABusyClusterOnAFailingStore() {
        World world = new Shop(6, 6, 6).world;
        Timeline time = world.time();
        Enabling.atOnce(world);
        world.store().delay(1, 400);
        world.store().fail(0.1);
        time.repeat(
                20,
                () -> true,
                () -> world.client().call("PUT", "/v1/checkouts/c" + time.nowUs(), Probe.CHECKOUT, _ -> {}));
        time.passMs(10_000);

        assertThatCode(new ArchiveOperator(world)::drill).doesNotThrowAnyException();
    }
}

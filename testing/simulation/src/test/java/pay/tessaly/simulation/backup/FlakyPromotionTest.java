package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class FlakyPromotionTest {
    @Test
    void manyShardsArePromotedOnAStoreThatFailsOften() {
        Timeline time = new Timeline(1, null);
        World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(24, 24));
        world.found();
        Enabling.atOnce(world);
        ArchiveOperator operator = new ArchiveOperator(world);
        world.machines().forEach(Machine::destroy);
        operator.start(operator.takeOver(() -> {}), 3);
        time.passMs(10_000);

        world.store().fail(0.1);

        assertThat(operator.tryToPromote().status()).isEqualTo(200);
    }
}

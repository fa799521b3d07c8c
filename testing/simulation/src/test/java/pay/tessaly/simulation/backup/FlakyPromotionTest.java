package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class FlakyPromotionTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(24, 24));
    private final ArchiveOperator operator = new ArchiveOperator(world);

    @BeforeEach
    void standBy() {
        world.found();
        Enabling.atOnce(world);
        world.machines().forEach(Machine::destroy);
        operator.start(operator.takeOver(() -> {}), 3);
        time.passMs(10_000);
    }

    @Test
    void andWhileOneShardAfterAnotherChangesItsLeader() {
        world.wires()
                .censorWith((_, _, packet) -> Censor.without(
                        packet,
                        message -> message.type() == Message.Type.PEER
                                && message.target() == 1 + time.nowMs() / 1000 % 48));
        time.passMs(5000);

        assertThat(operator.tryToPromote(ArchiveOperator.AS_WHOLE).status()).isEqualTo(200);
    }

    @Test
    void manyShardsArePromotedOnAStoreThatFailsOften() {

        world.store().fail(0.1);

        assertThat(operator.tryToPromote(ArchiveOperator.AS_WHOLE).status()).isEqualTo(200);
    }
}

package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Two processes share a name and an address, and take each other's replicas by turns. */
class RivalsTest {
    private static final int CONTESTS = 6;

    /** In about half of the seeds both peers reach the same process, and there is no contest. */
    @Test
    void onlyOneStops() {
        assertThat(LongStream.rangeClosed(1, 40)
                        .map(RivalsTest::stoppedWith)
                        .filter(stopped -> stopped > 0)
                        .limit(CONTESTS))
                .hasSize(CONTESTS)
                .containsOnly(1L);
    }

    /** Both start at once, so each shard has its own order of turns. The directory's replica isn't contested. */
    private static long stoppedWith(long seed) {
        Timeline time = new Timeline(seed, null);
        World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(4, 2));
        world.found();
        time.passMs(3000);
        Machine old = world.machine("n2");
        Machine fresh = world.addNamesake(old, true);
        fresh.replaceDisk(old.disk().copy());
        world.wires()
                .censorWith((from, _, packet) -> Censor.without(
                        packet,
                        message -> from == fresh
                                && message.type() == Message.Type.PEER
                                && message.target() == Shard.DIRECTORY_ID));
        old.kill();
        old.start();
        fresh.start();
        time.passMs(10_000);
        return Stream.of(old, fresh).filter(Machine::wasDismissed).count();
    }
}

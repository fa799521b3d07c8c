package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** How long a write waits when a node stalls just as a shard is handed to it. */
class FrozenHeirTest {
    @Test
    void aSuccessorThatStaysSilentIsSoonGivenUp() {
        assertThat(LongStream.rangeClosed(1, 10).map(seed -> slowestWriteMs(seed, 5000)))
                .allMatch(ms -> ms < 600);
    }

    @Test
    void oneThatWakesJustThenCostsNoMoreThanAnElection() {
        assertThat(LongStream.rangeClosed(1, 10).map(seed -> slowestWriteMs(seed, 400)))
                .allMatch(ms -> ms < 2000);
    }

    private static long slowestWriteMs(long seed, long frozenMs) {
        Timeline time = new Timeline(seed, null);
        World world = new World(time, new Shape(3, 0, 1, 1, 1, 1 << 20, 86_400_000, 0));
        world.found();
        world.awaitLeadersInPlace();
        time.passMs(2000);
        Shard shard = world.placement().orElseThrow().shard(1);
        Machine leader = world.machine(shard.node(shard.preferred()));
        Machine heir = world.succession(shard).get(1);
        leader.node().leave();
        world.wires().setDistance((from, to) -> from == leader && to == heir ? 20 : 0);
        for (int waitedMs = 0; leader.inspect(1).leasedForNewWork(); waitedMs++) {
            assertThat(waitedMs).isLessThan(1000);
            time.passMs(1);
        }
        time.afterMs(frozenMs, heir.freeze());

        List<Reply> replies = new ArrayList<>();
        for (int write = 0; write < 40; write++) {
            world.client().call(leader, "PUT", "/v1/checkouts/c" + write, Probe.CHECKOUT, replies::add);
            time.passMs(50);
        }
        time.passMs(2000);
        assertThat(replies).hasSize(40).allMatch(Reply::isSuccess);
        return replies.stream()
                        .mapToLong(reply -> reply.receivedUs() - reply.sentUs())
                        .max()
                        .orElseThrow()
                / 1000;
    }
}

package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class SlowNodeTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(6, 3).withShards(1, 1));

    @BeforeEach
    void found() {
        world.found();
        world.awaitLeadersInPlace();
        time.passMs(3000);
    }

    /** A starved one reads too few heartbeats to plan anything. */
    @Test
    void anImpairedLeaderOfTheDirectoryWaitsForNoPlan() {
        Machine leader = world.machines().stream()
                .filter(each -> each.leads(Shard.DIRECTORY_ID))
                .findFirst()
                .orElseThrow();
        world.wires()
                .censorWith((_, to, packet) -> Censor.without(
                        packet,
                        message -> to == leader
                                && message.type() == Message.Type.READ
                                && message.target() == Shard.DIRECTORY_ID));
        leader.delayLogWrites(200);
        assertThat(time.passUntil(leader.node().view().health()::isImpaired, 10_000))
                .isTrue();

        assertThat(time.passUntil(() -> !leader.leads(Shard.DIRECTORY_ID), 400)).isTrue();
    }

    @Test
    void twoSlowWritesOfAnIdleLogCostNoLeaders() {
        Machine machine = world.machine("n0");
        AtomicInteger slowSyncsLeft = new AtomicInteger(2);
        machine.disk().chargeForSyncs(_ -> slowSyncsLeft.getAndDecrement() > 0 ? 100_000 : 0);

        assertThat(time.passUntil(machine.node().view().health()::isImpaired, 10_000))
                .isFalse();
        assertThat(slowSyncsLeft).hasNegativeValue();
    }

    @Test
    void aSlowNodesOnlyNeighbourIsNotBlamedForTheDistanceToOtherZones() {
        Machine slow = world.machine("n0");
        world.wires()
                .setDistance((from, to) ->
                        (from.member().zone().equals(to.member().zone()) ? 0 : 30) + (from == slow ? 300 : 0));
        time.passMs(10_000);

        assertThat(world.machines())
                .filteredOn(each -> each.node().view().health().isImpaired())
                .containsExactly(slow);
    }
}

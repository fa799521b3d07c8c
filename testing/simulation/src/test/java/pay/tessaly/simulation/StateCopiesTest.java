package pay.tessaly.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** Copies of a shard's state, for a move or for a replica that has fallen behind. */
class StateCopiesTest {
    private static final int NO_SHARD = -1;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(12, 1).withLogSegmentBytes(200));

    private int deafShard = NO_SHARD;

    @Test
    void aMoveWaitsWhileTheDiskIsNearlyFull() {
        world.found();
        Machine spare = world.addMachine();
        spare.start();
        Set<Integer> copied = stallCopiesOf(spare, _ -> true);
        assertThat(time.passUntil(() -> !copied.isEmpty(), 60_000)).isTrue();

        spare.disk().setNearlyFull(true);
        time.passMs(5000);
        copied.clear();
        time.passMs(10_000);
        assertThat(copied).isEmpty();

        spare.disk().setNearlyFull(false);
        assertThat(time.passUntil(() -> !copied.isEmpty(), 60_000)).isTrue();
    }

    @Test
    void movesHoldUpNoCopyOfAReplicaThatHasItsAssignment() {
        world.found();
        Machine spare = world.addMachine();
        spare.start();
        int assigned = 1;
        Set<Integer> stalled = stallCopiesOf(spare, shard -> isAssigned(spare, assigned) && !isAssigned(spare, shard));
        time.passMs(3000);
        world.client().await("PUT", "/v1/cluster/nodes/n0/drain", "");
        assertThat(time.passUntil(() -> stalled.size() >= 3, 60_000))
                .as("%s %s", stalled, world)
                .isTrue();

        deafShard = assigned;
        for (int number = 0; number < 400; number++) {
            world.client().call(world.machine("n1"), "PUT", "/v1/checkouts/c" + number, Probe.CHECKOUT, _ -> {});
            time.passMs(20);
        }
        long index =
                requireNonNull(world.machine("n1").inspect(assigned)).applied().index();
        deafShard = NO_SHARD;

        assertThat(time.passUntil(
                        () -> spare.inspect(assigned) instanceof Inspection its
                                && its.applied().index() >= index,
                        1000))
                .isTrue();
    }

    @Test
    void aFollowerThatHasJustRestartedFromACopyNamesNoSilentLeader() {
        World small = new World(time, world.shape().withShards(1, 1).withLogSegmentBytes(200));
        small.found();
        small.awaitLeadersInPlace();
        Shard shard = small.placement().orElseThrow().shard(1);
        Machine leader = small.machine(shard.node(shard.preferred()));
        Machine behind = small.succession(shard).get(1);
        Runnable heal = small.wires().add(new Wires.Trouble(Set.of(leader), Set.of(behind), 1, 0, false));
        for (int number = 0; number < 50; number++) {
            small.client().call(leader, "PUT", "/v1/checkouts/c" + number, Probe.CHECKOUT, _ -> {});
            time.passMs(100);
        }
        heal.run();
        // The whole restart can lie within one step of the test's time, so a task on the timeline watches for it.
        boolean[] hasRestarted = {false};
        time.repeat(1, () -> !hasRestarted[0], () -> hasRestarted[0] |= behind.inspect(1) == null);
        small.wires()
                .censorWith((_, to, packet) -> Censor.without(
                        packet,
                        each -> hasRestarted[0]
                                && to == behind
                                && each.type() == Message.Type.PEER
                                && each.target() == 1));
        assertThat(time.passUntil(() -> hasRestarted[0], 5000)).isTrue();
        time.passMs(500);

        assertThat(behind.node().view().liveLeader(1)).isEqualTo(Shard.NO_REPLICA_ID);
    }

    private boolean isAssigned(Machine machine, int shard) {
        return world.placement().orElseThrow().shard(shard).replicaIdOf(machine.name()) != Shard.NO_REPLICA_ID;
    }

    /** Returns the shards whose copies it has asked for in vain. */
    private Set<Integer> stallCopiesOf(Machine machine, IntPredicate shards) {
        Set<Integer> asked = new TreeSet<>();
        world.wires()
                .censorWith((from, to, packet) -> Censor.without(packet, each -> {
                    boolean stalls = from == machine && each.type() == Message.Type.FETCH && shards.test(each.target());
                    if (stalls) {
                        asked.add(each.target());
                    }
                    return stalls || (to == machine && each.type() == Message.Type.PEER && each.target() == deafShard);
                }));
        return asked;
    }
}

package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** A node that is dead or behind a bad link stops no shard when a peer restarts or dies. */
class WaitingPeerTest {
    private final Timeline time = new Timeline(1, null);

    private World founded() {
        World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));
        world.found();
        return world;
    }

    @Test
    void aNodeThatRestartedBehindABadLinkKeepsNoPeerFromStarting() {
        World world = founded();
        Machine healthy = world.machine("n0");
        Machine ailing = world.machine("n2");
        cut(world, healthy, ailing);
        restart(ailing);
        time.passMs(30_000);

        restart(healthy);

        assertServes(world);
    }

    @ParameterizedTest
    @CsvSource({"n0,n1,n2", "n0,n2,n1", "n1,n0,n2", "n1,n2,n0", "n2,n0,n1", "n2,n1,n0"})
    void aNodeThatRestartedBehindABadLinkCanStandInForAPeer(String healthy, String ailing, String dying) {
        World world = founded();
        Runnable mend = cut(world, world.machine(healthy), world.machine(ailing));
        restart(world.machine(ailing));
        time.passMs(30_000);

        world.machine(dying).cutPower();
        mend.run();

        assertServes(world);
    }

    @Test
    void allStartBesideABadLinkThoughTheNodeBetweenIsBehind() {
        World world = founded();
        Machine between = world.machine("n1");
        between.kill();
        time.passMs(3000);
        world.client().await("PUT", "/v1/checkouts/c", Probe.CHECKOUT);
        cut(world, world.machine("n0"), world.machine("n2"));
        List.of("n0", "n2").forEach(name -> restart(world.machine(name)));
        between.start();

        assertServes(world);
    }

    @Test
    void andThoughOneOfTheTwoIsManyElectionsBehind() {
        World world = founded();
        time.passMs(3000);
        MemoryDisk old = world.machine("n2").disk().copy();
        for (int election = 0; election < 8; election++) {
            world.machines().forEach(WaitingPeerTest::restart);
            world.client().await("PUT", "/v1/checkouts/c" + election + "?wait=5", Probe.CHECKOUT);
        }
        world.machine("n1").kill();
        world.client().await("PUT", "/v1/checkouts/last?wait=5", Probe.CHECKOUT);
        cut(world, world.machine("n0"), world.machine("n2"));
        world.machine("n2").replaceDisk(old);
        world.machines().forEach(WaitingPeerTest::restart);

        assertServes(world);
    }

    /** The node between is from before the copy was made, so it agrees with both. Restarts put the fork far back. */
    @ParameterizedTest
    @ValueSource(ints = {0, 12})
    void aNodeThatIsBehindJoinsNoDrillsFolderToTheRealOne(int restartsOfTheDrill) {
        World world = founded();
        world.machines().forEach(Machine::kill);
        World drill = new World(time, world.shape());
        world.machines()
                .forEach(each -> drill.addMachine().replaceDisk(each.disk().copy()));
        Machine between = world.machine("n1");
        MemoryDisk old = between.disk().copy();
        world.machines().forEach(Machine::start);
        world.client().await("PUT", "/v1/checkouts/real?wait=5", Probe.CHECKOUT);
        time.passMs(2000);
        world.machines().forEach(Machine::kill);
        for (int run = 0; run <= restartsOfTheDrill; run++) {
            drill.machines().forEach(Machine::start);
            for (int order = 0; order < 5; order++) {
                drill.client().await("PUT", "/v1/checkouts/drill" + run + "-" + order + "?wait=5", Probe.CHECKOUT);
            }
            time.passMs(2000);
            drill.machines().forEach(Machine::kill);
        }
        between.replaceDisk(old);
        world.machine("n2").replaceDisk(drill.machine("n2").disk().copy());
        cut(world, world.machine("n0"), world.machine("n2"));
        world.machines().forEach(Machine::start);

        assertThat(time.passUntil(
                        () -> IntStream.range(0, 3)
                                .anyMatch(shard -> world.machines().stream().anyMatch(each -> each.leads(shard))),
                        30_000))
                .isFalse();
    }

    /** Above seven nodes a witness can also miss the refill by leaving the node's sample. */
    @Test
    void aWitnessThatMissedARefillMakesNoCurrentFolderLookOld() {
        World world = new World(
                time, Shape.small(time).withNodes(7, 0).withShards(1, 1).withLogSegmentBytes(1 << 20));
        world.found();
        Shard shard = world.placement().orElseThrow().shard(1);
        Machine refilled = world.machine(shard.node(0));
        Machine witness = world.machines().stream()
                .filter(each -> world.placement().orElseThrow().shards().stream()
                        .noneMatch(any -> any.involves(each.name()) && any.involves(refilled.name())))
                .findFirst()
                .orElseThrow();
        for (int run = 0; run < 4; run++) {
            restart(refilled);
            time.passMs(3000);
        }
        witness.kill();
        refilled.wipe();
        refilled.start();
        time.passMs(5000);
        world.machine(shard.node(1)).kill();
        time.passMs(25_000);

        refilled.kill();
        witness.start();
        time.passMs(3000);
        refilled.start();

        assertServes(world);
    }

    /** An operator may take the next disk out at the very moment that the last node shows as current. */
    @ParameterizedTest
    @CsvSource({"n0,true", "n1,true", "n2,true", "n0,false", "n1,false", "n2,false"})
    void aBlackoutJustAfterARefillHaltsNoShard(String name, boolean isWiped) {
        World world = new World(
                time, Shape.small(time).withNodes(3, 0).withShards(1, 1).withLogSegmentBytes(1 << 20));
        world.found();
        Machine refilled = world.machine(name);
        MemoryDisk old = refilled.disk().copy();
        for (int run = 0; run < 4; run++) {
            restart(refilled);
            time.passMs(3000);
        }
        if (isWiped) {
            refilled.wipe();
        } else {
            refilled.replaceDisk(old);
        }
        refilled.start();
        long deadlineMs = time.nowMs() + 10_000;
        while (refilled.node().view().replicas().values().stream()
                        .filter(each -> each.state() == ReplicaStatus.State.CURRENT)
                        .count()
                < 3) {
            assertThat(time.nowMs()).isLessThan(deadlineMs);
            time.passMs(1);
        }
        world.machines().forEach(Machine::cutPower);
        world.machine(name.equals("n0") ? "n1" : "n0").wipe();
        world.machines().forEach(Machine::start);

        assertServes(world);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void aNodeOfAnOldReleaseCanRestartJustAfterAPeersDeath(FeatureLevel build) {
        World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1), build);
        world.found();
        world.machine("n2").cutPower();
        time.passMs(1000);
        // A stopping node of these releases waits 11 s for a silent peer, and then 5 s for its leaders.
        assertThat(time.passUntil(world.machine("n0").node()::leave, 16_000)).isTrue();

        restart(world.machine("n0"));

        assertServes(world);
    }

    private static Runnable cut(World world, Machine one, Machine other) {
        Runnable out = world.wires().add(new Wires.Trouble(Set.of(one), Set.of(other), 1, 0, false));
        Runnable back = world.wires().add(new Wires.Trouble(Set.of(other), Set.of(one), 1, 0, false));
        return () -> {
            out.run();
            back.run();
        };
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

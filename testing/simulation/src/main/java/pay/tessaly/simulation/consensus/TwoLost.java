package pay.tessaly.simulation.consensus;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.scale.Rest;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Five nodes with five replicas lose any two, in each way that they can. Service must go on with no operator, who is needed
 * only if a third crashes before the dead are out of the quorums or loses its disk, or all the rest crash at once.
 */
public final class TwoLost implements Scenario {
    private static final long SERVING_MS = 5000;

    /** Both dead nodes are out of the quorums by then. */
    private static final long OUT_MS = 30_000;

    private final World world;
    private final Timeline time;
    private final List<Machine> others;
    private final Machine first;
    private final Machine second;
    private final Machine third;

    private TwoLost(World world) {
        this.world = world;
        time = world.time();
        others = new ArrayList<>(world.machines());
        first = others.remove(time.random().nextInt(others.size()));
        second = others.remove(time.random().nextInt(others.size()));
        third = time.any(others);
    }

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(5, 0)
                .withReplicas(5, 5)
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(1000);
    }

    /** Plays the whole outage, while the traffic of other scenarios goes on. */
    public static TwoLost play(World world) {
        TwoLost outage = new TwoLost(world);
        OutageSteps.playAny(
                world.time(),
                outage::bothAreReplaced,
                outage::bothDieInAMove,
                outage::bothLoseTheirDisks,
                outage::oneDiesAndOneLosesItsDisk,
                outage::thirdRestartsLater,
                outage::thirdStops,
                outage::thirdCrashesAtOnce);
        return outage;
    }

    private void bothAreReplaced() {
        first.retire();
        time.passMs(time.chance(0.5) ? 0 : time.between(1, OUT_MS));
        second.retire();
        expectService("pairs that are gone for good");
        replaceBoth();
    }

    private void bothDieInAMove() {
        world.addMachine().start();
        time.passUntil(
                () -> world.placement().orElseThrow().shards().stream().anyMatch(shard -> shard.move() != null),
                OUT_MS);
        time.passMs(time.between(1, 4000));
        List.of(first, second).forEach(Machine::retire);
        expectService("pairs that died in a move");
        replaceBoth();
    }

    private void replaceBoth() {
        world.addMachine().start();
        world.addMachine().start();
        Rest.await(world);
    }

    private void bothLoseTheirDisks() {
        List<MemoryDisk> old = List.of(first.disk().copy(), second.disk().copy());
        time.passMs(time.between(1, 5000));
        loseDisk(first, old.getFirst());
        loseDisk(second, old.getLast());
        if (time.chance(0.5)) {
            others.forEach(Machine::cutPower);
        }
        world.machines().forEach(Machine::start);
        expectService("pairs of lost disks");
    }

    /** It must catch up long before the dead one is out. */
    private void oneDiesAndOneLosesItsDisk() {
        MemoryDisk old = second.disk().copy();
        time.passMs(time.between(1, 5000));
        first.cutPower();
        loseDisk(second, old);
        second.start();
        int shards = world.placement().orElseThrow().shards().size();
        Violation.unless(
                time.passUntil(() -> currentOn(second) == shards, 2 * SERVING_MS),
                "a replica waits for a dead peer: %s",
                world);
        third.cutPower();
        expectService("lost disks beside a dead node");
    }

    private static long currentOn(Machine machine) {
        return machine.node().view().replicas().values().stream()
                .filter(replica -> replica.state() == ReplicaStatus.State.CURRENT)
                .count();
    }

    private void thirdRestartsLater() {
        MemoryDisk old = third.disk().copy();
        List.of(first, second).forEach(Machine::cutPower);
        time.passMs(OUT_MS);
        if (time.chance(0.5)) {
            loseDisk(third, old);
            third.start();
        } else {
            // Only their disks say that the two are out, and all three may be old.
            others.forEach(Machine::cutPower);
            others.forEach(Machine::start);
        }
        forceStartWithoutBoth();
        expectService("restarts beside two that are out");
    }

    private void thirdStops() {
        List.of(first, second).forEach(Machine::cutPower);
        long diedMs = time.nowMs();
        expectService("pairs that crashed");
        OutageSteps.stopBy(world, third, diedMs + OutageSteps.BOTH_OUT_AFTER_DEATH_MS);
        third.start();
        expectService("planned stops beside two dead nodes");
    }

    private void thirdCrashesAtOnce() {
        List.of(first, second, third).forEach(Machine::cutPower);
        third.start();
        forceStartWithoutBoth();
        expectService("forced starts without two");
    }

    private void forceStartWithoutBoth() {
        for (Machine gone : List.of(first, second)) {
            time.passMs(SERVING_MS);
            Violation.unless(
                    Leaders.lacking(world).size()
                            == world.placement().orElseThrow().shards().size(),
                    "a shard went on without the operator: %s",
                    world);
            Reply reply = world.client().await("POST", "/v1/cluster/nodes/" + gone + "/start-without", "");
            Violation.unless(reply.isSuccess(), "the operator was refused: %s", reply);
        }
    }

    private void loseDisk(Machine machine, MemoryDisk old) {
        if (time.chance(0.5)) {
            machine.replaceDisk(old);
        } else {
            machine.wipe();
        }
    }

    /** A lease from before the fault has run out after a second. */
    private void expectService(String after) {
        time.passMs(1000);
        OutageSteps.expectService(world, after, SERVING_MS - 1000);
    }

    @Override
    public void heal() {
        world.machines().forEach(Machine::start);
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "a node that was down isn't ready";
    }
}

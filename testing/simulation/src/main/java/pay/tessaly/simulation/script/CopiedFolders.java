package pay.tessaly.simulation.script;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Nodes start on copies of their folders' files, too young for a peer to know them for old. The shards must halt rather than forget a write. */
public final class CopiedFolders implements Scenario {
    private static final long SERVING_MS = 3000;
    private static final long HALTING_MS = 15_000;
    private static final long READY_MS = 60_000;

    private final World world;
    private final Timeline time;
    private final Saves saves;
    private final List<Machine> all;
    private final int majority;

    public CopiedFolders(World world) {
        this.world = world;
        time = world.time();
        saves = new Saves(world, "copies");
        all = world.machines();
        majority = Shard.majorityOf(all.size());
    }

    @Override
    public void inspect() {
        time.passMs(SERVING_MS);
        List<Runnable> scripts = List.of(
                this::mostAreCopies,
                this::aCopyBesideDeadNodes,
                this::movedByCopying,
                this::fewAreCopies,
                this::aFolderReturns);
        time.any(scripts).run();
        saves.requireKept();
    }

    /** The doubt must outlast a restart, since the copy has a seal of its own by then. */
    private void mostAreCopies() {
        List<MemoryDisk> real = goBack(all.subList(0, time.random().nextInt(majority, all.size() + 1)));
        all.forEach(Machine::start);
        requireHalt();
        all.forEach(Machine::cutPower);
        all.forEach(Machine::start);
        requireHalt();
        restartOn(real);
        time.count("halts on copies", 1);
    }

    private void aCopyBesideDeadNodes() {
        List<MemoryDisk> real = goBack(all.subList(0, 1));
        giveUpTheMinority();
        requireHalt();
        restartOn(real);
        time.count("copies that gave up no peer", 1);
    }

    /** The copies are current, which only the operator knows. Once they have caught up, they are doubted no more. */
    private void movedByCopying() {
        save();
        all.forEach(Machine::kill);
        all.forEach(machine -> machine.replaceDisk(machine.disk().copyFiles()));
        all.forEach(Machine::start);
        requireHalt();
        for (boolean accepts : List.of(true, false)) {
            all.forEach(machine -> machine.acceptDataLoss(accepts));
            restartOn(all.stream().map(Machine::disk).toList());
            time.passMs(SERVING_MS);
        }
        world.client().await("POST", "/v1/intake/checkouts/resume", "");
        time.count("copies that an operator accepted", 1);
    }

    /** A power cut inside a renewal of the seal must leave the other folders undoubted, or the copies would halt the shards. */
    private void fewAreCopies() {
        goBack(all.subList(majority, all.size()));
        all.forEach(Machine::start);
        requireReady();
        for (int round = 0; round < 4; round++) {
            time.passMs(SERVING_MS);
            all.forEach(machine -> machine.disk().cutPowerAtStep(time.random().nextInt(1, 12)));
            time.passMs(SERVING_MS);
            all.forEach(machine -> machine.disk().cutPowerAtStep(0));
            restartOn(all.stream().map(Machine::disk).toList());
        }
        time.count("copies that caught up", 1);
    }

    /**
     * A folder is set aside, and an empty one or its own copy takes its place and helps to commit a write. The peers that survive
     * stopped before that one had caught up, so they remember only its claim. The first folder then returns with its seal whole.
     */
    private void aFolderReturns() {
        Machine swapped = all.getFirst();
        MemoryDisk setAside = swapped.disk();
        List<Machine> survivors = all.subList(1, majority);
        swapped.kill();
        if (time.chance(0.5)) {
            swapped.wipe();
        } else {
            swapped.replaceDisk(setAside.copyFiles());
        }
        swapped.start();
        Violation.unless(time.passUntil(() -> takesPart(swapped), READY_MS), "the new folder never joined: %s", world);
        survivors.forEach(Machine::kill);
        Violation.unless(
                world.client()
                        .await(all::getLast, "PUT", "/v1/checkouts/swapped", Probe.CHECKOUT)
                        .isSuccess(),
                "nothing was saved: %s",
                world);
        all.forEach(Machine::kill);
        List<MemoryDisk> real = all.stream().map(Machine::disk).toList();
        swapped.replaceDisk(setAside);
        giveUpTheMinority();
        time.passMs(HALTING_MS);
        Violation.unless(
                replicasOf(swapped).allMatch(replica -> replica.state() == ReplicaStatus.State.HALTED),
                "a replica went on from a folder that had been set aside: %s",
                world);
        restartOn(real);
        time.count("returned folders that gave up no peer", 1);
    }

    private boolean takesPart(Machine machine) {
        return machine.isUp()
                && replicasOf(machine)
                                .filter(replica -> Set.of(ReplicaStatus.State.CATCHING_UP, ReplicaStatus.State.CURRENT)
                                        .contains(replica.state()))
                                .count()
                        == world.placement().orElseThrow().shards().size();
    }

    private static Stream<ReplicaStatus> replicasOf(Machine machine) {
        return machine.node().view().replicas().values().stream();
    }

    private void giveUpTheMinority() {
        all.subList(0, majority).forEach(Machine::start);
        time.passMs(SERVING_MS);
        for (Machine dead : all.subList(majority, all.size())) {
            world.client().await(all::getFirst, "POST", "/v1/cluster/nodes/" + dead + "/start-without", "");
        }
    }

    /** Stops all nodes, puts these back to before a write, and returns every node's real disk. */
    private List<MemoryDisk> goBack(List<Machine> some) {
        List<MemoryDisk> copies =
                some.stream().map(each -> each.disk().copyFiles()).toList();
        save();
        all.forEach(Machine::kill);
        List<MemoryDisk> real = all.stream().map(Machine::disk).toList();
        for (int each = 0; each < some.size(); each++) {
            some.get(each).replaceDisk(copies.get(each));
        }
        return real;
    }

    private void save() {
        saves.submit(all.getFirst());
        Violation.unless(time.passUntil(() -> !saves.paths().isEmpty(), READY_MS), "nothing was saved: %s", world);
    }

    private void requireHalt() {
        time.passMs(HALTING_MS);
        Violation.unless(
                all.stream()
                        .filter(Machine::isUp)
                        .flatMap(CopiedFolders::replicasOf)
                        .allMatch(replica -> replica.state() == ReplicaStatus.State.HALTED),
                "a replica went on from copies: %s",
                world);
    }

    private void restartOn(List<MemoryDisk> disks) {
        for (int each = 0; each < all.size(); each++) {
            all.get(each).replaceDisk(disks.get(each));
        }
        all.forEach(Machine::start);
        requireReady();
    }

    private void requireReady() {
        Violation.unless(time.passUntil(world::isReady, READY_MS), "not all have come back: %s", world);
    }
}

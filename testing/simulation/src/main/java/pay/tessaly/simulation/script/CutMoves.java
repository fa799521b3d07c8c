package pay.tessaly.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.ReplicaStatus.State;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A fault meets a move just after its switch, and a minority of the shard's nodes are lost, with its leader. Of those that are
 * left, only the old host has the last checkout. It must be kept, and no loss be accepted for it.
 */
public final class CutMoves implements Scenario {
    private static final long START_MS = 4000;

    /** Long enough for a replica to be taken out, or for a halt to show. */
    private static final long LONG_MS = 15_000;

    private final World world;
    private final Timeline time;
    private final Stage stage;
    private final Saves saves;

    private record Cast(Machine oldHost, Machine newHost, List<Machine> lost, List<Machine> behind) {}

    public CutMoves(World world) {
        this.world = world;
        time = world.time();
        stage = new Stage(world);
        saves = new Saves(world, "cut-move");
    }

    @Override
    public void inspect() {
        stage.settle();
        Cast cast = switchAssignment();
        List<Runnable> scripts = List.of(
                () -> blackout(cast, 0, false),
                () -> blackout(cast, LONG_MS, false),
                () -> blackout(cast, 0, true),
                () -> slowOldHost(cast),
                () -> copyIsLostToo(cast),
                () -> witnessesAreEmpty(cast));
        time.any(scripts).run();
        saves.requireKept();
    }

    /** The new host has its copy, and hears nothing from then on. */
    private Cast switchAssignment() {
        Machine leader = stage.leader();
        Machine oldHost = stage.anyBut(leader);
        List<Machine> behind = new ArrayList<>(world.machines());
        behind.removeAll(List.of(leader, oldHost));
        List<Machine> lost = new ArrayList<>(List.of(leader));
        while (lost.size() < Shard.minorityOf(world.shape().replicas())) {
            lost.add(behind.remove(time.random().nextInt(behind.size())));
        }
        int replicaId = stage.shard().replicaIdOf(oldHost.name());
        Machine spare = stage.addSpare();
        world.client().insist("PUT", "/v1/cluster/nodes/" + oldHost + "/drain", "", _ -> {});
        stage.await(() -> isIn(State.COPIED, spare), "a copy");
        stage.letThrough(
                message -> !message.involves(spare) && (message.entries().isEmpty() || !behind.contains(message.to())));
        saves.submit(leader);
        stage.keepInformed(machine -> machine != spare || !stage.hasMoved(replicaId));
        if (!time.passUntil(() -> stage.hasMoved(replicaId), START_MS)) {
            // The directory has noticed that some are behind.
            stage.letThrough(message -> !message.involves(spare));
            stage.await(() -> stage.hasMoved(replicaId), "the switch");
        } else {
            time.count("checkouts that only the old host keeps", saves.paths().size());
        }
        stage.letThrough(
                message -> !message.involves(spare) && message.entries().isEmpty());
        stage.passMs(time.between(100, 500));
        return new Cast(oldHost, spare, lost, behind);
    }

    /** @param darkMs how long the others run on without the new host first */
    private void blackout(Cast cast, long darkMs, boolean oldHostIsLate) {
        if (darkMs > 0) {
            cast.newHost.cutPower();
            mend();
            stage.passMs(darkMs);
        }
        cutPower();
        boolean areReplaced = time.chance(0.5);
        cast.lost.forEach(Machine::wipe);
        world.machines().stream()
                .filter(machine -> areReplaced || !cast.lost.contains(machine))
                .filter(machine -> !oldHostIsLate || machine != cast.oldHost)
                .forEach(Machine::start);
        stage.passMs(oldHostIsLate ? LONG_MS : 0);
        cast.oldHost.start();
        if (!areReplaced) {
            cast.lost.forEach(this::startWithout);
        }
        stage.leader();
        cast.lost.forEach(Machine::start);
        time.count("blackouts in a move", 1);
    }

    /** Nobody restarts, so no operator is needed, however late the old host answers. */
    private void slowOldHost(Cast cast) {
        Runnable thaw = cast.oldHost.freeze();
        cast.lost.forEach(Machine::cutPower);
        mend();
        stage.passMs(START_MS);
        thaw.run();
        stage.leader();
        cast.lost.forEach(Machine::start);
        time.count("slow old hosts", 1);
    }

    /** An empty new host may have forgotten commits of its own, which the old host never saw. */
    private void copyIsLostToo(Cast cast) {
        haltAndAccept(
                cast, Stream.concat(cast.lost.stream(), Stream.of(cast.newHost)).toList());
        time.count("copies that were lost too", 1);
    }

    /** They may have helped the old host to start again since. */
    private void witnessesAreEmpty(Cast cast) {
        cutPower();
        Stream.concat(cast.lost.stream(), cast.behind.stream()).forEach(Machine::wipe);
        haltAndAccept(cast, List.of());
        time.count("empty witnesses", 1);
    }

    /** Too many disks are lost, but the old host's entries must be among what is left. */
    private void haltAndAccept(Cast cast, List<Machine> wiped) {
        cutPower();
        wiped.forEach(Machine::wipe);
        world.machines().forEach(Machine::start);
        stage.passMs(LONG_MS);
        Violation.unless(isIn(State.HALTED, cast.newHost), "the shard didn't halt: %s", world);
        cutPower();
        world.machines().forEach(machine -> machine.acceptDataLoss(true));
        world.machines().forEach(Machine::start);
        stage.await(world::isReady, "the end of the halt");
        world.client().await("POST", "/v1/intake/checkouts/resume", "");
    }

    private void cutPower() {
        world.machines().forEach(Machine::cutPower);
        mend();
    }

    private void mend() {
        stage.letThrough(_ -> true);
        stage.keepInformed(_ -> true);
    }

    private void startWithout(Machine gone) {
        stage.passMs(START_MS);
        Reply reply = world.client().await("POST", "/v1/cluster/nodes/" + gone + "/start-without", "");
        Violation.unless(reply.isSuccess(), "the operator was refused: %s", reply);
    }

    private static boolean isIn(State state, Machine machine) {
        ReplicaStatus status = machine.node().view().replicas().get(Stage.SHARD);
        return status != null && status.state() == state;
    }
}

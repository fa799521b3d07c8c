package pay.tessaly.simulation.script;

import static pay.tessaly.simulation.script.PeerMessage.Kind.APPEND;
import static pay.tessaly.simulation.script.PeerMessage.Kind.EXCLUDED;
import static pay.tessaly.simulation.script.PeerMessage.Kind.PRESENT;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Plays one script in which a replica is taken out of its shard's quorums. Each would lose a commit, or give a term two
 * leaders, but for one rule of the quorum marks.
 */
public final class Absences implements Scenario {
    private static final long ELECTION_MS = 3000;

    /** A leader takes a silent follower out within this time. */
    private static final long TAKEN_OUT_MS = 21_000;

    /** A leader has tried to take a follower back by then, and has yet to miss the other. */
    private static final long RETURN_MS = 500;

    private final World world;
    private final Stage stage;
    private final Saves saves;

    private record Cast(Machine leader, Machine survivor, Machine absent) {}

    public Absences(World world) {
        this.world = world;
        stage = new Stage(world);
        saves = new Saves(world, "absence");
    }

    @Override
    public void inspect() {
        stage.settle();
        Machine leader = stage.leader();
        Machine survivor = stage.anyBut(leader);
        Cast cast = new Cast(leader, survivor, stage.anyBut(leader, survivor));
        List<Runnable> scripts = List.of(
                () -> markOnOneDisk(cast),
                () -> returnBehindASurvivorsBack(cast),
                () -> standWhileOut(cast),
                () -> oldDiskSaysOut(cast),
                () -> newHostWhileAPeerIsOut(cast),
                () -> witnessIsOut(cast),
                () -> oldHostIsOut(cast));
        world.time().any(scripts).run();
        stage.letThrough(_ -> true);
        stage.keepInformed(_ -> true);
        saves.requireKept();
    }

    /** The leader's first mark reaches nobody, and the other two go on. Its word must then excuse nobody. */
    private void markOnOneDisk(Cast cast) {
        MemoryDisk oldDisk = cast.survivor.disk().copy();
        AtomicBoolean marked = new AtomicBoolean();
        stage.letThrough(message -> {
            marked.compareAndSet(false, message.carriesMark());
            return !message.involves(marked.get() ? cast.leader : cast.absent);
        });
        stage.passMs(TAKEN_OUT_MS + ELECTION_MS);
        Violation.unless(marked.get(), "no mark was written");
        tryToSave(cast.survivor);
        rollBack(cast.survivor, oldDisk, cast.leader);
        world.time().count("marks on one disk", 1);
    }

    /** The absent replica answers the leader while the survivor is cut off. The two must neither commit nor elect. */
    private void returnBehindASurvivorsBack(Cast cast) {
        takeOut(cast, message -> !message.involves(cast.absent));
        MemoryDisk oldDisk = cast.leader.disk().copy();
        stage.letThrough(message -> !message.involves(cast.survivor));
        stage.passMs(RETURN_MS);
        tryToSave(cast.leader);
        rollBack(cast.leader, oldDisk, cast.survivor);
        world.time().count("returns behind a survivor's back", 1);
    }

    /** The absent replica copies the state with its own mark, so its log is as long as any. It must not lead. */
    private void standWhileOut(Cast cast) {
        takeOut(cast, message -> !message.involves(cast.absent));
        cast.absent.wipe();
        cast.absent.start();
        stage.letThrough(message -> !(message.isRaft() || message.kind() == PRESENT) || message.from() != cast.absent);
        stage.passMs(2 * ELECTION_MS);
        MemoryDisk oldDisk = cast.survivor.disk().copy();
        stage.letThrough(message -> !message.involves(cast.leader));
        stage.passMs(ELECTION_MS);
        tryToSave(cast.survivor);
        rollBack(cast.survivor, oldDisk, cast.leader);
        world.time().count("replicas that know they are out", 1);
    }

    /** The leader goes back to a disk from when the replica was out, with which it has committed since. */
    private void oldDiskSaysOut(Cast cast) {
        takeOut(cast, message -> !message.involves(cast.absent));
        MemoryDisk oldDisk = cast.leader.disk().copy();
        stage.letThrough(_ -> true);
        stage.passMs(ELECTION_MS);
        stage.letThrough(message -> !message.involves(cast.survivor));
        tryToSave(cast.leader);
        Violation.unless(!saves.paths().isEmpty(), "the replica that returned doesn't count: %s", world);
        rollBack(cast.leader, oldDisk, cast.survivor);
        world.time().count("old disks that say out", 1);
    }

    /** The survivor's assignment moves while it hears nothing of that, and runs on saying that a peer is out. */
    private void newHostWhileAPeerIsOut(Cast cast) {
        Machine heir = moveAssignment(cast, cast.survivor, cast.survivor);
        expectWaiting(heir, "started while another replica was out");
        world.time().count("new hosts while a peer is out", 1);
    }

    /** Of the old host's peers, only the one that is out learns of the move. The old host could later skip it. */
    private void witnessIsOut(Cast cast) {
        Machine heir = moveAssignment(cast, cast.survivor, cast.leader);
        expectWaiting(heir, "inherited with a witness that was out");
        world.time().count("witnesses that are out", 1);
    }

    /** The assignment that moves is the one that is out. Its old host doesn't know that, so its log proves nothing. */
    private void oldHostIsOut(Cast cast) {
        Machine heir = moveAssignment(cast, cast.absent, cast.survivor);
        expectWaiting(heir, "inherited from a host that was out");
        world.time().count("old hosts that are out", 1);
    }

    /**
     * Takes a replica out without its knowing, so that it passes for current, and then drains a node. From the switch on,
     * one machine hears nothing from those that know of it. Returns the assignment's new host.
     */
    private Machine moveAssignment(Cast cast, Machine from, Machine uninformed) {
        Predicate<PeerMessage> unawares = message -> !message.involves(cast.absent)
                || (!message.isRaft() && message.kind() != EXCLUDED && message.kind() != PRESENT)
                || (message.kind() == APPEND && message.to() == cast.absent);
        takeOut(cast, unawares);
        int replicaId = stage.shard().replicaIdOf(from.name());
        stage.addSpare();
        stage.keepInformed(machine -> machine != uninformed || !stage.hasMoved(replicaId));
        stage.letThrough(
                message -> unawares.test(message) && !(stage.hasMoved(replicaId) && message.involves(uninformed)));
        stage.move(from, replicaId);
        return world.machine(stage.shard().node(replicaId));
    }

    private void expectWaiting(Machine heir, String otherwise) {
        stage.passMs(2 * ELECTION_MS);
        ReplicaStatus status = heir.node().view().replicas().get(Stage.SHARD);
        Violation.unless(
                status != null && status.state() == ReplicaStatus.State.WAITING_FOR_PEERS,
                "a replica's new host %s: %s",
                otherwise,
                world);
    }

    private void takeOut(Cast cast, Predicate<PeerMessage> passing) {
        stage.letThrough(passing);
        stage.passMs(TAKEN_OUT_MS);
        stage.next(message -> message.is(EXCLUDED, cast.leader, cast.absent));
    }

    private void tryToSave(Machine at) {
        saves.submit(at);
        stage.passMs(2 * ELECTION_MS);
    }

    /** The machine starts on its old disk and hears one peer only. */
    private void rollBack(Machine machine, MemoryDisk oldDisk, Machine onlyPeer) {
        stage.letThroughAfterAClaim(machine, world.machines(), message -> message.isBetween(machine, onlyPeer));
        stage.hideOldDisks();
        machine.replaceDisk(oldDisk);
        machine.start();
        stage.passMs(2 * ELECTION_MS);
        for (String path : saves.paths()) {
            world.client()
                    .call(
                            onlyPeer,
                            "GET",
                            path,
                            "",
                            reply -> Violation.unless(
                                    reply.isSuccess() || reply.isRetriable(), "a saved checkout is gone: %s", reply));
        }
        stage.passMs(ELECTION_MS);
    }
}

package pay.tessaly.simulation.script;

import static pay.tessaly.simulation.script.PeerMessage.Kind.APPEND;
import static pay.tessaly.simulation.script.PeerMessage.Kind.APPENDED;
import static pay.tessaly.simulation.script.PeerMessage.Kind.EXCLUDED;
import static pay.tessaly.simulation.script.PeerMessage.Kind.FLOOR;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.ReplicaStatus.State;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Plays one script on an idle group of five. In each, a single rule that three replicas don't need keeps the shard safe. */
public final class FiveCloseCalls implements Scenario {
    private static final long ELECTION_MS = 3000;
    private static final long TAKEN_OUT_MS = 21_000;

    /** A replica has started and heard its peers by then. */
    private static final long START_MS = 1000;

    private final World world;
    private final Stage stage;
    private final Saves saves;

    private record Cast(Machine leader, Machine a, Machine b, Machine c, Machine d) {}

    public FiveCloseCalls(World world) {
        this.world = world;
        stage = new Stage(world);
        saves = new Saves(world, "close-call");
    }

    @Override
    public void inspect() {
        stage.settle();
        Machine leader = stage.leader();
        Machine a = stage.anyBut(leader);
        Machine b = stage.anyBut(leader, a);
        Machine c = stage.anyBut(leader, a, b);
        Cast cast = new Cast(leader, a, b, c, stage.anyBut(leader, a, b, c));
        List<Runnable> scripts = List.of(
                () -> acknowledgementAtTheSilentPeer(cast),
                () -> offerFromADeposedLeader(cast),
                () -> offerFromBeforeARollBack(cast),
                () -> laggingPeerSaysOut(cast),
                () -> commitAheadOfTheLeadersDisk(cast),
                () -> leaderKeepsOneFollower(cast),
                () -> handOverInALease(cast),
                () -> oneWitness(cast));
        stage.hideOldDisks();
        world.time().any(scripts).run();
        stage.letThrough(_ -> true);
        stage.keepInformed(_ -> true);
        saves.requireKept();
    }

    /** A replica acknowledges an entry and forgets it. It hears three peers that lack it, and then the leader commits. */
    private void acknowledgementAtTheSilentPeer(Cast cast) {
        MemoryDisk oldDisk = cast.a.disk().copy();
        stage.letThrough(message -> message.entries().isEmpty() || message.to() == cast.a);
        saves.submit(cast.leader);
        PeerMessage append = stage.next(message ->
                message.is(APPEND, cast.leader, cast.b) && !message.entries().isEmpty());
        Runnable release = holdTimers(cast.leader, cast.b, cast.c, cast.d);
        stage.passMs(100);

        stage.letThrough(message -> !message.involves(cast.leader) || message.kind() == APPENDED);
        restartOn(oldDisk, cast.a);
        stage.passMs(START_MS);
        append.arrival().run();
        stage.passMs(100);
        stage.letThrough(message -> message.isAmong(cast.a, cast.c, cast.d));
        release.run();
        stage.passMs(ELECTION_MS);
        world.time().count("acknowledgements at a silent peer", 1);
    }

    /** Three go on without the leader, which hasn't noticed. One of them rolls back, and hears only from it and its follower. */
    private void offerFromADeposedLeader(Cast cast) {
        MemoryDisk oldDisk = cast.a.disk().copy();
        stage.letThrough(message -> message.isAmong(cast.a, cast.b, cast.c));
        Runnable release = holdTimers(cast.leader, cast.d);
        stage.passMs(ELECTION_MS);
        save(cast.a);

        stage.letThrough(message -> message.isAmong(cast.a, cast.leader, cast.d));
        restartOn(oldDisk, cast.a);
        stage.passMs(START_MS);
        release.run();
        stage.passMs(ELECTION_MS);
        world.time().count("offers from a deposed leader", 1);
    }

    /** An offer from the replica's last start arrives again, after it has forgotten a later commit. */
    private void offerFromBeforeARollBack(Cast cast) {
        stage.letThrough(message -> !message.involves(cast.d));
        restartOn(cast.a.disk(), cast.a);
        PeerMessage oldOffer = stage.next(message -> message.is(FLOOR, cast.leader, cast.a));
        stage.letThrough(_ -> true);
        stage.passMs(ELECTION_MS);
        MemoryDisk oldDisk = cast.a.disk().copy();
        stage.letThrough(message -> message.isAmong(cast.leader, cast.a, cast.b));
        save(cast.leader);

        stage.letThroughAfterAClaim(cast.a, List.of(cast.b), message -> message.isAmong(cast.a, cast.c, cast.d));
        restartOn(oldDisk, cast.a);
        stage.passMs(START_MS);
        oldOffer.arrival().run();
        stage.passMs(ELECTION_MS);
        world.time().count("offers from before a roll-back", 1);
    }

    /** A replica returns to the quorums and commits with two that then roll back. One of the others still says that it is out. */
    private void laggingPeerSaysOut(Cast cast) {
        stage.letThrough(message -> !message.involves(cast.d));
        stage.passMs(TAKEN_OUT_MS);
        stage.next(message -> message.is(EXCLUDED, cast.leader, cast.d));
        List<MemoryDisk> oldDisks =
                List.of(cast.leader.disk().copy(), cast.a.disk().copy());
        stage.letThrough(message -> !message.involves(cast.c));
        stage.passMs(ELECTION_MS);
        stage.letThrough(message -> message.isAmong(cast.leader, cast.a, cast.d));
        save(cast.leader);

        stage.letThrough(message -> !message.involves(cast.d));
        restartOn(oldDisks.getFirst(), cast.leader);
        restartOn(oldDisks.getLast(), cast.a);
        stage.passMs(2 * ELECTION_MS);
        world.time().count("lagging peers that say out", 1);
    }

    /** Two followers have an entry that the leader has yet to sync. At the client's answer, it loses power and they their disks. */
    private void commitAheadOfTheLeadersDisk(Cast cast) {
        stage.letThrough(message -> message.isAmong(cast.leader, cast.a, cast.b));
        cast.leader.delayLogWrites(200);
        saves.submit(cast.leader);
        stage.await(() -> !saves.paths().isEmpty(), "a commit");
        cast.leader.cutPower();
        cast.leader.delayLogWrites(0);
        List.of(cast.a, cast.b).forEach(Machine::wipe);
        world.machines().forEach(Machine::start);
        world.time().count("commits ahead of the leader's disk", 1);
    }

    /** One follower's answers must not renew a lease while the other three elect. */
    private void leaderKeepsOneFollower(Cast cast) {
        stage.letThrough(message -> message.isAmong(cast.leader, cast.a) || message.isAmong(cast.b, cast.c, cast.d));
        stage.passMs(ELECTION_MS);
        world.time().count("leaders with one follower", 1);
    }

    /** A successor is asked to stop within the old lease. Its heir could be elected by two that have had no reason to count that. */
    private void handOverInALease(Cast cast) {
        stage.letThrough(message -> !message.involves(cast.leader) || message.isAmong(cast.leader, cast.a, cast.b));
        stage.passMs(ELECTION_MS);
        stage.next(message -> message.is(APPENDED, cast.b, cast.leader));
        stage.passMs(10);

        stage.letThrough(message -> !message.involves(cast.leader)
                && !message.isBetween(cast.a, cast.b)
                && message.kind() != (message.from() == cast.a ? PeerMessage.Kind.VOTED : PeerMessage.Kind.PRE_VOTE));
        cast.leader.resetConnections();
        cast.a.node().leave();
        stage.passMs(ELECTION_MS);
        restartOn(cast.a.disk(), cast.a);
        world.time().count("hand-overs in a lease", 1);
    }

    /** Only one peer learns of a move. The old host could start again on a leader's offer that this peer had no part in. */
    private void oneWitness(Cast cast) {
        int replicaId = stage.shard().replicaIdOf(cast.a.name());
        Machine spare = stage.addSpare();
        List<Machine> informed = List.of(cast.a, cast.b, spare);
        stage.keepInformed(machine -> !stage.hasMoved(replicaId) || informed.contains(machine));
        stage.letThrough(message -> !stage.hasMoved(replicaId) || informed.contains(message.to()));
        stage.move(cast.a, replicaId);
        stage.passMs(2 * ELECTION_MS);
        ReplicaStatus heir = spare.node().view().replicas().get(Stage.SHARD);
        Violation.unless(
                heir != null && (heir.state() == State.WAITING_FOR_PEERS || heir.state() == State.COPIED),
                "a replica's new host inherited with one witness: %s",
                world);
        world.time().count("moves with one witness", 1);
    }

    private static Runnable holdTimers(Machine... machines) {
        List<Runnable> releases = Stream.of(machines).map(Machine::holdTimers).toList();
        return () -> releases.forEach(Runnable::run);
    }

    private static void restartOn(MemoryDisk disk, Machine machine) {
        machine.replaceDisk(disk);
        machine.start();
    }

    private void save(Machine at) {
        int before = saves.paths().size();
        saves.submit(at);
        stage.await(() -> saves.paths().size() > before, "a commit");
    }
}

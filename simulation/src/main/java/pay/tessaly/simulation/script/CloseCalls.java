package pay.tessaly.simulation.script;

import static pay.tessaly.simulation.script.PeerLetter.Kind.APPENDED;
import static pay.tessaly.simulation.script.PeerLetter.Kind.PRE_VOTE;
import static pay.tessaly.simulation.script.PeerLetter.Kind.PRE_VOTED;
import static pay.tessaly.simulation.script.PeerLetter.Kind.PROBE;
import static pay.tessaly.simulation.script.PeerLetter.Kind.REPORT;
import static pay.tessaly.simulation.script.PeerLetter.Kind.VOTE;
import static pay.tessaly.simulation.script.PeerLetter.Kind.VOTED;

import java.util.List;
import pay.tessaly.simulation.Scenario;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Plays one script on an idle cluster of three. In each, a single rule keeps the shard safe. */
public final class CloseCalls implements Scenario {
    private static final String PATH = "/v1/checkouts/close-call";

    /** Time enough for a replica to start, and for an election that nothing stands in the way of. */
    private static final long ELECTION_MS = 2500;

    private final World world;
    private final Stage stage;

    public CloseCalls(World world) {
        this.world = world;
        stage = new Stage(world);
    }

    @Override
    public void inspect() {
        List<Runnable> scripts = List.of(
                this::reportFromBeforeAWipe, this::voteFromALostDisk, this::restartInALease, this::lateHandOver);
        stage.settle();
        world.time().any(scripts).run();
        stage.letThrough(_ -> true);
        stage.await(world::isReady, "the cluster to recover");
        save(PATH + "-afterwards");
    }

    /** An old report says that the leader's log is short. Believing it, a wiped follower would elect one that is. */
    private void reportFromBeforeAWipe() {
        Machine leader = stage.leader();
        Machine wiped = stage.anyBut(leader);
        Machine behind = stage.anyBut(leader, wiped);
        wiped.kill();
        wiped.start();
        PeerLetter oldReport = stage.next(letter -> letter.is(REPORT, leader, wiped));
        stage.passMs(ELECTION_MS);

        stage.letThrough(letter -> !letter.isRaft() || !letter.involves(behind));
        save(PATH);
        stage.letThrough(letter -> !letter.involves(leader));
        wiped.wipe();
        wiped.start();
        stage.next(letter -> letter.is(PROBE, wiped, leader));
        oldReport.arrival().run();
        stage.passMs(ELECTION_MS);

        stage.letThrough(_ -> true);
        world.client().get(PATH);
        world.time().count("reports from before a wipe", 1);
    }

    /** Two candidates stand in one term. The third votes for one, goes back to an old disk, and is asked by the other. */
    private void voteFromALostDisk() {
        Machine voter = stage.leader();
        MemoryDisk oldDisk = voter.disk().copy();
        stage.letThrough(letter -> !letter.isRaft()
                || (letter.kind() == PRE_VOTE && letter.to() == voter)
                || (letter.kind() == PRE_VOTED && letter.from() == voter));
        PeerLetter first = stage.next(letter -> letter.kind() == VOTE && letter.to() == voter);
        Runnable releaseFirst = first.from().holdTimers();
        Machine rival = stage.anyBut(voter, first.from());
        PeerLetter second = stage.next(letter -> letter.is(VOTE, rival, voter));
        Runnable releaseSecond = rival.holdTimers();

        first.arrival().run();
        PeerLetter granted = stage.next(letter -> letter.is(VOTED, voter, first.from()));
        voter.replaceDisk(oldDisk);
        voter.start();
        stage.passMs(ELECTION_MS);
        second.arrival().run();
        stage.next(letter -> letter.is(VOTED, voter, rival)).arrival().run();
        granted.arrival().run();
        stage.await(() -> Stage.leads(first.from()), "the first vote to count");

        releaseFirst.run();
        releaseSecond.run();
        world.time().count("votes from a lost disk", 1);
    }

    /** The one follower that renews the lease restarts, while the other is asking for votes. */
    private void restartInALease() {
        Machine leader = stage.leader();
        Machine follower = stage.anyBut(leader);
        Machine rival = stage.anyBut(leader, follower);
        stage.letThrough(letter -> !letter.isBetween(leader, rival));
        stage.passMs(ELECTION_MS);
        stage.next(letter -> letter.is(APPENDED, follower, leader));

        stage.letThrough(letter -> !letter.isRaft() || !letter.involves(leader));
        follower.kill();
        follower.start();
        stage.passMs(ELECTION_MS);
        world.time().count("restarts in a lease", 1);
    }

    /** A hand-over fails, and the leader carries on. Then the heir's call for votes makes the third forget its leader. */
    private void lateHandOver() {
        Machine heir = stage.leader();
        stage.letThrough(letter -> !letter.involves(heir));
        stage.passMs(ELECTION_MS);
        Machine leader = stage.leader();
        Machine third = stage.anyBut(heir, leader);
        stage.letThrough(letter -> letter.kind() != VOTE);
        PeerLetter late = stage.next(letter -> letter.is(VOTE, heir, third));

        stage.letThrough(letter -> !letter.involves(heir));
        Runnable release = heir.holdTimers();
        stage.await(() -> Stage.holdsLease(leader), "the leader to carry on");
        stage.passMs(ELECTION_MS);
        stage.next(letter -> letter.is(APPENDED, third, leader));
        stage.letThrough(letter -> !letter.involves(leader));
        late.arrival().run();
        stage.passMs(ELECTION_MS);

        release.run();
        world.time().count("late hand-overs", 1);
    }

    private void save(String path) {
        Reply reply = world.client().await("PUT", path, Probe.CHECKOUT);
        Violation.unless(reply.isSuccess(), "a checkout wasn't saved: %s", reply);
    }
}

package pay.tessaly.simulation.script;

import static pay.tessaly.simulation.script.PeerMessage.Kind.APPENDED;
import static pay.tessaly.simulation.script.PeerMessage.Kind.PRE_VOTE;
import static pay.tessaly.simulation.script.PeerMessage.Kind.PRE_VOTED;
import static pay.tessaly.simulation.script.PeerMessage.Kind.PROBE;
import static pay.tessaly.simulation.script.PeerMessage.Kind.REPORT;
import static pay.tessaly.simulation.script.PeerMessage.Kind.VOTE;
import static pay.tessaly.simulation.script.PeerMessage.Kind.VOTED;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Plays one script on an idle cluster of three. In each, a single rule keeps the shard safe. */
public final class CloseCalls implements Scenario {
    private static final String PATH = "/v1/checkouts/close-call";

    /** Time enough for a replica to start, and for an election that nothing stands in the way of. */
    private static final long ELECTION_MS = 2500;

    /** An idle leader starts a round within this time. */
    private static final long ROUND_MS = 350;

    private final World world;
    private final Stage stage;

    public CloseCalls(World world) {
        this.world = world;
        stage = new Stage(world);
    }

    @Override
    public void inspect() {
        List<Runnable> scripts = List.of(
                this::reportFromBeforeAWipe,
                this::voteFromALostDisk,
                this::restartInALease,
                this::jointStartInALease,
                this::leaseKnownOnlyToAVoter,
                this::leaveAfterAnEarlyElection,
                this::lateHandOver,
                this::unheardHeir,
                this::lateAnswers);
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
        PeerMessage oldReport = stage.next(message -> message.is(REPORT, leader, wiped));
        stage.passMs(ELECTION_MS);

        stage.letThrough(message -> !message.isRaft() || !message.involves(behind));
        save(PATH);
        stage.letThrough(message -> !message.involves(leader));
        wiped.wipe();
        wiped.start();
        stage.next(message -> message.is(PROBE, wiped, leader));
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
        stage.letThrough(message -> !message.isRaft()
                || (message.kind() == PRE_VOTE && message.to() == voter)
                || (message.kind() == PRE_VOTED && message.from() == voter));
        PeerMessage first = stage.next(message -> message.kind() == VOTE && message.to() == voter);
        Runnable releaseFirst = first.from().holdTimers();
        Machine rival = stage.anyBut(voter, first.from());
        PeerMessage second = stage.next(message -> message.is(VOTE, rival, voter));
        Runnable releaseSecond = rival.holdTimers();

        first.arrival().run();
        PeerMessage granted = stage.next(message -> message.is(VOTED, voter, first.from()));
        voter.replaceDisk(oldDisk);
        voter.start();
        stage.passMs(ELECTION_MS);
        second.arrival().run();
        stage.next(message -> message.is(VOTED, voter, rival)).arrival().run();
        granted.arrival().run();
        if (world.build().atLeast(FeatureLevel.V0_6)) {
            stage.passMs(ROUND_MS);
            Violation.unless(!Stage.leads(rival), "a replica voted twice in one term");
            Violation.unless(!Stage.leads(first.from()), "the vote of a run that was shut out counted");
        } else {
            stage.await(() -> Stage.leads(first.from()), "the first vote to count");
        }

        releaseFirst.run();
        releaseSecond.run();
        world.time().count("votes from a lost disk", 1);
    }

    /** The one follower that renews the lease restarts, while the other is asking for votes. */
    private void restartInALease() {
        Machine leader = stage.leader();
        Machine follower = stage.anyBut(leader);
        Machine rival = stage.anyBut(leader, follower);
        stage.letThrough(message -> !message.isBetween(leader, rival));
        stage.passMs(ELECTION_MS);
        stage.next(message -> message.is(APPENDED, follower, leader));

        stage.letThrough(message -> !message.isRaft() || !message.involves(leader));
        follower.kill();
        follower.start();
        stage.passMs(ELECTION_MS);
        world.time().count("restarts in a lease", 1);
    }

    /** Both followers renew the lease, restart, and elect one of them at once. */
    private void jointStartInALease() {
        Machine leader = stage.leader();
        stage.next(message -> message.kind() == APPENDED && message.to() == leader);
        stage.passMs(5);

        stage.letThrough(message -> !message.isRaft() || !message.involves(leader));
        Machine one = stage.anyBut(leader);
        for (Machine follower : List.of(one, stage.anyBut(leader, one))) {
            follower.kill();
            follower.start();
        }
        stage.passMs(ELECTION_MS);
        world.time().count("joint starts in a lease", 1);
    }

    /** The candidate has long been cut off from the leader, and the one who elects it has just renewed the lease. */
    private void leaseKnownOnlyToAVoter() {
        Machine leader = stage.leader();
        Machine voter = stage.anyBut(leader);
        Machine candidate = stage.anyBut(leader, voter);
        stage.letThrough(message -> !message.isBetween(leader, candidate));
        stage.passMs(ELECTION_MS);
        stage.next(message -> message.is(APPENDED, voter, leader));

        stage.letThrough(message -> !message.involves(leader) && !message.is(PRE_VOTE, voter, candidate));
        leader.resetConnections();
        stage.passMs(ELECTION_MS);
        world.time().count("leases known only to a voter", 1);
    }

    /** A successor is asked to stop while the old leader, whose connections were only reset, still holds its lease. */
    private void leaveAfterAnEarlyElection() {
        Machine leader = stage.leader();
        Machine successor = stage.anyBut(leader);
        stage.letThrough(
                message -> !message.involves(leader) && (message.kind() != PRE_VOTE || message.from() == successor));
        leader.resetConnections();
        successor.node().leave();
        stage.passMs(ELECTION_MS);
        stage.letThrough(_ -> true);
        successor.kill();
        successor.start();
        world.time().count("departures after an early election", 1);
    }

    /** A hand-over fails, and the leader carries on. Then the heir's call for votes makes the third forget its leader. */
    private void lateHandOver() {
        Machine heir = stage.leader();
        stage.letThrough(message -> !message.involves(heir));
        stage.passMs(ELECTION_MS);
        Machine leader = stage.leader();
        Machine third = stage.anyBut(heir, leader);
        stage.letThrough(message -> message.kind() != VOTE);
        PeerMessage late = stage.next(message -> message.is(VOTE, heir, third));

        stage.letThrough(message -> !message.involves(heir));
        Runnable release = heir.holdTimers();
        stage.await(() -> Stage.holdsLease(leader), "the leader to carry on");
        stage.passMs(ELECTION_MS);
        stage.next(message -> message.is(APPENDED, third, leader));
        stage.letThrough(message -> !message.involves(leader));
        late.arrival().run();
        stage.passMs(ELECTION_MS);

        release.run();
        world.time().count("late hand-overs", 1);
    }

    /** A leader hands over, and hears nothing more. Its heir outwaits no lease, so it must have ended its own. */
    private void unheardHeir() {
        Machine heir = stage.leader();
        stage.letThrough(message -> !message.involves(heir));
        stage.passMs(ELECTION_MS);
        Machine leader = stage.leader();
        stage.letThrough(_ -> true);
        stage.next(message -> message.is(PeerMessage.Kind.TAKE_OVER, leader, heir));

        stage.letThrough(message -> message.to() != leader);
        stage.passMs(ELECTION_MS);
        world.time().count("unheard heirs", 1);
    }

    /** A leader stands still while it is replaced, and then gets the answers to its last round. They must renew no lease. */
    private void lateAnswers() {
        Machine leader = stage.leader();
        List<PeerMessage> late = new ArrayList<>();
        stage.letThrough(message -> message.kind() != APPENDED || !late.add(message));
        stage.passMs(ROUND_MS);

        stage.letThrough(message -> !message.involves(leader));
        Runnable release = leader.holdTimers();
        stage.await(
                () -> world.machines().stream().anyMatch(other -> other != leader && Stage.holdsLease(other)),
                "a successor");
        late.forEach(answer -> answer.arrival().run());
        stage.passMs(ROUND_MS);
        release.run();
        world.time().count("late answers", 1);
    }

    private void save(String path) {
        Reply reply = world.client().await("PUT", path, Probe.CHECKOUT);
        Violation.unless(reply.isSuccess(), "a checkout wasn't saved: %s", reply);
    }
}

package pay.tessaly.simulation.script;

import static pay.tessaly.simulation.script.PeerMessage.Kind.APPEND;
import static pay.tessaly.simulation.script.PeerMessage.Kind.APPENDED;
import static pay.tessaly.simulation.script.PeerMessage.Kind.PRE_VOTE;
import static pay.tessaly.simulation.script.PeerMessage.Kind.PRE_VOTED;
import static pay.tessaly.simulation.script.PeerMessage.Kind.VOTE;
import static pay.tessaly.simulation.script.PeerMessage.Kind.VOTED;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Plays one script on a cluster of three. Each needs one of Raft's own rules, in a state that random faults seldom reach. */
public final class RaftCloseCalls implements Scenario {
    /** So far apart, a leader sends an entry before the last one is committed. */
    private static final long ONE_WAY_MS = 15;

    /** By then, a leader has forgotten how quick its rounds were before. */
    private static final long LEARNING_MS = 11_000;

    private static final long ROUND_MS = 100;

    private final World world;
    private final Stage stage;
    private final Saves saves;

    public RaftCloseCalls(World world) {
        this.world = world;
        stage = new Stage(world);
        saves = new Saves(world, "raft-");
    }

    @Override
    public void inspect() {
        List<Runnable> scripts = List.of(this::repeatedAppend, this::voteOfAnEarlierTerm, this::entryOfAnEarlierTerm);
        stage.settle();
        world.time().any(scripts).run();
        stage.letThrough(_ -> true);
        stage.await(world::isReady, "the cluster to recover");
        saves.requireKept();
    }

    /**
     * A follower acknowledges two entries, and gets a copy of the first append before it hears that they are committed. If it
     * cut its log there, it could elect the third replica, which lacks the second entry too.
     */
    private void repeatedAppend() {
        world.wires().setDistance((from, to) -> from == to ? 0 : ONE_WAY_MS);
        Machine leader = stage.leader();
        stage.passMs(LEARNING_MS);
        Machine follower = stage.anyBut(leader);
        Machine third = stage.anyBut(leader, follower);
        List<PeerMessage> appends = new ArrayList<>();
        List<PeerMessage> acks = new ArrayList<>();
        stage.letThrough(message -> {
            if (message.is(APPEND, leader, follower) && !message.entries().isEmpty()) {
                appends.add(message);
            }
            return message.isBetween(leader, follower) && (message.kind() != APPENDED || !acks.add(message));
        });
        for (int submitted = 0; submitted < 4; submitted++) {
            saves.submit(leader);
            stage.passMs(ONE_WAY_MS);
        }
        stage.passMs(3 * ONE_WAY_MS);

        stage.letThrough(message -> !message.involves(leader));
        acks.forEach(ack -> ack.arrival().run());
        appends.getFirst().arrival().run();
        stage.await(() -> Stage.leads(follower) || Stage.leads(third), "a successor");
        world.time()
                .count("repeated appends behind later commits", saves.paths().size() > 1 ? 1 : 0);
    }

    /** A vote arrives when its candidate stands again. The voter is free by then, and could elect another in that term. */
    private void voteOfAnEarlierTerm() {
        Machine old = stage.leader();
        // If it were cut off in the middle of a round, it would never write this entry, and would rightly give its
        // vote.
        stage.letThrough(message -> message.entries().isEmpty());
        saves.submit(old);
        stage.next(message -> message.from() == old && !message.entries().isEmpty());

        List<PeerMessage> votes = new ArrayList<>();
        stage.letThrough(message -> !message.involves(old) && (message.kind() != VOTED || !votes.add(message)));
        Machine candidate = stage.next(message -> message.kind() == VOTED && !message.involves(old))
                .to();
        int term = replicaOf(candidate).term();

        // A candidate stands again only after a refusal, and the old leader's log is the longer one.
        stage.letThrough(message -> message.is(VOTE, candidate, old)
                || message.is(VOTED, old, candidate)
                || (!message.involves(old) && (message.kind() == PRE_VOTE || message.kind() == PRE_VOTED)));
        stage.await(() -> replicaOf(candidate).term() > term, "the candidate to stand again");
        votes.forEach(vote -> vote.arrival().run());
        stage.passMs(ROUND_MS);
        Violation.unless(!Stage.leads(candidate), "a vote of an earlier term counted");
        world.time().count("votes of an earlier term", 1);
    }

    /**
     * A new leader learns that a majority has an entry of its predecessor's, and none of its own. A replica with a later term's
     * entry in that place could still be elected and overwrite it, as in figure 8 of Raft's paper.
     */
    private void entryOfAnEarlierTerm() {
        Machine old = stage.leader();
        stage.letThrough(message -> message.kind() != APPENDED);
        saves.submit(old);
        long index = stage.next(
                        message -> message.from() == old && !message.entries().isEmpty())
                .entries()
                .getLast()
                .position()
                .index();
        stage.passMs(ROUND_MS);

        stage.letThrough(message -> !message.involves(old) && message.entries().isEmpty());
        Machine successor = stage.next(message -> message.kind() == APPENDED && !message.involves(old))
                .to();
        stage.passMs(ROUND_MS);
        Violation.unless(
                replicaOf(successor).applied().index() < index, "an earlier term's entry was committed by its copies");
        world.time().count("entries of an earlier term on a majority", 1);
    }

    private static Inspection replicaOf(Machine machine) {
        return Objects.requireNonNull(machine.node().inspect(Stage.SHARD));
    }
}

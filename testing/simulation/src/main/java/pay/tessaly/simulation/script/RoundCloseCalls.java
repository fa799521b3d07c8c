package pay.tessaly.simulation.script;

import static pay.tessaly.simulation.script.PeerMessage.Kind.APPENDED;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Plays one script on an idle cluster of three. In each, a round is about to finish on too little evidence. */
public final class RoundCloseCalls implements Scenario {
    private static final String PATH = "/v1/checkouts/close-call";
    private static final long SLOW_SYNC_MS = 450;
    private static final long ROUND_MS = 250;

    private final World world;
    private final Stage stage;
    private final List<Reply> replies = new ArrayList<>();

    public RoundCloseCalls(World world) {
        this.world = world;
        stage = new Stage(world);
    }

    @Override
    public void inspect() {
        List<Runnable> scripts = List.of(this::onOneFollower, this::onBothFollowers, this::answerFromBeforeARead);
        stage.settle();
        world.time().any(scripts).run();
        stage.letThrough(_ -> true);
        stage.await(world::isReady, "the cluster to recover");
    }

    /** One follower has the entry and the leader's disk doesn't. Then both lose it. */
    private void onOneFollower() {
        Machine leader = stage.leader();
        Machine follower = stage.anyBut(leader);
        stage.letThrough(message -> message.isBetween(leader, follower));
        boolean saved = saveAndLose(leader, follower);
        world.time().count("entries on one follower that were " + (saved ? "saved" : "in doubt"), 1);
    }

    /** Both followers have the entry and the leader's disk doesn't, so it must not count as saved. */
    private void onBothFollowers() {
        Machine leader = stage.leader();
        Violation.unless(!saveAndLose(leader, stage.anyBut(leader)), "a commit didn't wait for the leader's disk");
        world.time().count("entries on the followers alone", 1);
    }

    private boolean saveAndLose(Machine leader, Machine wiped) {
        leader.delayLogWrites(SLOW_SYNC_MS);
        world.client().call(leader, "PUT", PATH, Probe.CHECKOUT, replies::add);
        stage.passMs(ROUND_MS);
        boolean saved = replies.stream().anyMatch(Reply::isSuccess);
        leader.cutPower();
        wiped.wipe();
        leader.delayLogWrites(0);
        leader.start();
        wiped.start();
        stage.letThrough(_ -> true);
        if (saved) {
            world.client().get(PATH);
        }
        return saved;
    }

    /** A leader that was deposed unawares takes a read, and then hears an answer that its follower gave long ago. */
    private void answerFromBeforeARead() {
        Machine old = stage.leader();
        Runnable release = old.holdTimers();
        stage.passMs(ROUND_MS);
        world.client().call(old, "GET", PATH, "", _ -> {});
        PeerMessage early = stage.next(message -> message.kind() == APPENDED && message.to() == old);
        stage.passMs(ROUND_MS);

        stage.letThrough(message -> !message.involves(old));
        stage.keepInformed(machine -> machine != old);
        world.client().call(early.from(), "PUT", PATH, Probe.CHECKOUT, replies::add);
        stage.await(() -> !replies.isEmpty(), "a successor's write");
        Reply saved = replies.removeFirst();
        Violation.unless(saved.isSuccess() && Stage.leads(old), "the old leader wasn't passed by: %s", saved);
        world.client().call(old, "GET", PATH, "", replies::add);
        stage.passMs(ROUND_MS);
        early.arrival().run();
        stage.passMs(ROUND_MS);

        release.run();
        stage.keepInformed(_ -> true);
        stage.letThrough(_ -> true);
        stage.await(() -> !replies.isEmpty(), "the read's answer");
        Reply read = replies.getFirst();
        Violation.unless(read.isSuccess() || read.isRetriable(), "a deposed leader denied a saved checkout: %s", read);
        world.time().count("answers from before a read", 1);
    }
}

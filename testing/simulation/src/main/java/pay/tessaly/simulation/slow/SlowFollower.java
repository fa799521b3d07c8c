package pay.tessaly.simulation.slow;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A slow node can't keep up with leaders that keep very little log. It must not copy their state again and again. Then
 * another node dies, so that every shard needs the slow one, and checkouts must soon complete again.
 */
public final class SlowFollower implements Scenario {
    private static final long IMPAIRED_MS = 8000;
    private static final long KILL_MS = 20_000;
    private static final long RESUMED_MS = 26_000;
    private static final long END_MS = 28_000;
    private static final int SHARDS = 2;

    /** The first number in the request for a snapshot. */
    private static final int SNAPSHOT = 1;

    private final World world;
    private final Timeline time;
    private final Machine slow;
    private final Machine doomed;
    private final Checkouts checkouts;
    private final long startMs;
    private int snapshots;
    private int snapshotsAtFirst;

    public static Shape shape(Timeline time) {
        return new Shape(3, 0, 1, 1, SHARDS - 1, (int) time.between(1000, 2000), 86_400_000, END_MS);
    }

    public SlowFollower(World world) {
        this.world = world;
        time = world.time();
        startMs = time.nowMs();
        int first = time.random().nextInt(3);
        slow = world.machines().get(first);
        doomed = world.machines().get((first + 1) % 3);
        Machine healthy = world.machines().get((first + 2) % 3);
        world.wires().setDistance((from, _) -> from == slow ? 100 : 0);
        List.of(doomed, healthy).forEach(machine -> machine.chargeForMessages(this::countSnapshots));
        checkouts = new Checkouts(world, List.of(healthy), 25);
        time.afterMs(IMPAIRED_MS, () -> snapshotsAtFirst = snapshots);
        time.afterMs(KILL_MS, this::kill);
    }

    private long countSnapshots(Message message) {
        if (message.type() == Message.Type.FETCH) {
            Decoder request = message.body().fork();
            // The caller's reactor and the call's id come first.
            request.number();
            request.number();
            snapshots += request.count() == SNAPSHOT ? 1 : 0;
        }
        return 0;
    }

    private void kill() {
        int copies = snapshots - snapshotsAtFirst;
        time.count("copies by an impaired node", copies);
        Violation.unless(copies <= 2 * SHARDS, "%s copied the state %d times", slow, copies);
        time.trace(() -> "FAULT " + doomed + " dies");
        doomed.kill();
    }

    @Override
    public void heal() {
        time.afterMs(5000, () -> {
            world.wires().setDistance((_, _) -> 0);
            doomed.start();
        });
    }

    @Override
    public String unfinished() {
        return world.isReady() ? checkouts.unfinished() : "a node has yet to recover";
    }

    @Override
    public void inspect() {
        Checkouts.Figures later = checkouts.sentBetween(startMs + RESUMED_MS, startMs + END_MS);
        Violation.unless(later.failed() == 0, "with only a slow follower left: %s", later);
    }
}

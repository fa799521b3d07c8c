package pay.tessaly.simulation.script;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Most nodes go back to disks from a time when the others were out of the quorums, so they have no reason to wait for those.
 * Nothing may be lost, whether the others are up or silent. If an operator gives those up, the loss must show once they are heard.
 */
public final class OldDisks implements Scenario {
    private static final long TAKEN_OUT_MS = 21_000;
    private static final long SERVING_MS = 6000;
    private static final long LATER_MS = 500;

    private final World world;
    private final Timeline time;
    private final Saves saves;
    private final List<Machine> current;
    private final List<Machine> most;

    public OldDisks(World world) {
        this.world = world;
        time = world.time();
        saves = new Saves(world, "old-disks");
        int minority = Shard.minorityOf(world.shape().replicas());
        current = world.machines().subList(0, minority);
        most = world.machines().subList(minority, world.shape().replicas());
    }

    /** With an archive, its end is what holds the old disks back. */
    public Scenario withArchive() {
        return new Scenario() {
            @Override
            public void inspect() {
                othersAreSilent();
            }
        };
    }

    @Override
    public void inspect() {
        List<Runnable> scripts = List.of(this::snapshots, this::drill, this::othersAreSilent, this::lossShows);
        time.any(scripts).run();
    }

    /** The old disks hear each other first, and have the time to elect one of their own. */
    private void snapshots() {
        List<MemoryDisk> old = copyWhileOthersAreOut();
        saveOnAll();
        AtomicLong firstReportMs = new AtomicLong(Long.MAX_VALUE);
        new Stage(world).letThrough(message -> {
            if (message.kind() == PeerMessage.Kind.REPORT && most.contains(message.from())) {
                firstReportMs.accumulateAndGet(time.nowMs(), Math::min);
            }
            long lateMs = message.isRaft() ? SERVING_MS / 2 : LATER_MS;
            return !current.contains(message.from()) || time.nowMs() - firstReportMs.get() > lateMs;
        });
        restartOn(old);
        saves.requireKept();
        time.count("snapshots beside a current node", 1);
    }

    /** The copies have run on their own, so they can't catch up. They must keep out until the real disks are back. */
    private void drill() {
        List<MemoryDisk> real = copyWhileOthersAreOut();
        restartOn(copy());
        giveOthersUp();
        // A drill that moved money at the real gateway would pass for a rollback.
        world.gateway().intercept(_ -> Response.NO_ANSWER);
        new Saves(world, "drill").submit(most.getFirst());
        time.passMs(SERVING_MS);
        List<MemoryDisk> drilled = copy();
        restartOn(real);
        world.gateway().intercept(_ -> null);
        saveOnAll();
        restartOn(drilled);
        Violation.unless(
                most.stream().allMatch(machine -> machine.node().whyNotReady().contains("another history")),
                "a drill's folders were taken: %s",
                world);
        restartOn(real);
        saves.requireKept();
        time.count("drills beside a current node", 1);
    }

    private void othersAreSilent() {
        goBackUnseen();
        saves.requireKept();
        time.count("snapshots beside a silent node", 1);
    }

    private void lossShows() {
        List<MemoryDisk> old = copyWhileOthersAreOut();
        saveOnAll();
        // They compare histories before the fork, so only a running replica can notice it.
        world.wires()
                .censorWith((from, to, packet) -> Censor.without(
                        packet,
                        message -> message.type() != Message.Type.LINEAGE
                                && (current.contains(from) || current.contains(to))));
        restartOn(old);
        giveOthersUp();
        world.wires().censorWith((_, _, packet) -> packet);
        time.passMs(SERVING_MS);
        Violation.unless(
                current.stream()
                        .allMatch(machine -> machine.disk().list("set-aside").stream()
                                .anyMatch(file -> file.startsWith("shard-" + Stage.SHARD))),
                "a replica with writes that the others lost went on as if nothing had happened: %s",
                world);
        time.count("losses that showed", 1);
    }

    /** The nodes that start see just what they would after a harmless restart. Returns the path of a checkout that they forget. */
    public String goBackUnseen() {
        List<MemoryDisk> old = copyWhileOthersAreOut();
        saveOnAll();
        Stage stage = new Stage(world);
        stage.letThrough(message -> current.stream().noneMatch(message::involves));
        restartOn(old);
        stage.letThrough(_ -> true);
        time.passMs(SERVING_MS);
        return saves.paths().getFirst();
    }

    private void giveOthersUp() {
        current.forEach(gone ->
                world.client().await(most::getFirst, "POST", "/v1/cluster/nodes/" + gone + "/start-without", ""));
        time.passMs(SERVING_MS);
    }

    private List<MemoryDisk> copyWhileOthersAreOut() {
        current.forEach(Machine::kill);
        time.passMs(TAKEN_OUT_MS);
        return copy();
    }

    private List<MemoryDisk> copy() {
        return most.stream().map(machine -> machine.disk().copy()).toList();
    }

    private void saveOnAll() {
        current.forEach(Machine::start);
        Violation.unless(time.passUntil(world::isReady, TAKEN_OUT_MS), "not all have come back: %s", world);
        time.passMs(SERVING_MS);
        saves.submit(current.getFirst());
        Violation.unless(time.passUntil(() -> !saves.paths().isEmpty(), SERVING_MS), "nothing was saved: %s", world);
        time.passMs(SERVING_MS);
    }

    private void restartOn(List<MemoryDisk> disks) {
        for (int each = 0; each < most.size(); each++) {
            most.get(each).replaceDisk(disks.get(each));
        }
        most.forEach(Machine::start);
        time.passMs(SERVING_MS);
    }
}

package pay.tessaly.simulation.restore;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.cluster.directory.Refounding;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.restore.Foreground;
import pay.tessaly.node.restore.ArchiveRestore;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** What an operator does with an archive, always in one work folder. It lets time pass, so it is not for use inside an event. */
public final class ArchiveOperator implements Foreground {
    /** Its name towards the store. */
    public static final String NAME = "the operator";

    /** The stories say so even while old nodes run, so that the seal alone has to stop them. */
    public static final String OLD_NODES_GONE = "\"old_nodes\": \"destroyed\"";

    public static final String AS_WHOLE = "{\"recover\": false, " + OLD_NODES_GONE + '}';

    private static final long PATIENCE_MS = 120_000;

    /** The result of {@code tpay restore}. */
    public record Restored(long clusterId, ArchiveRestore.Copy copy) {}

    private final World world;
    private final Timeline time;
    private final Disk work;
    private long startedMs;
    private boolean acceptsLoss;
    private long wallErrorMs;

    public ArchiveOperator(World world) {
        this.world = world;
        time = world.time();
        work = MemoryDisk.spare(time);
    }

    public Disk work() {
        return work;
    }

    public Restored drill() {
        long id = newClusterId();
        time.trace(() -> "a drill begins");
        return new Restored(id, open().drill(work, id));
    }

    public Restored takeOver(Runnable beforeSeal) {
        long id = newClusterId();
        return new Restored(id, open().takeOver(work, id, beforeSeal));
    }

    /** As with {@code --accept-data-loss}, from now on. */
    public void acceptLoss() {
        acceptsLoss = true;
    }

    public void setWallErrorMs(long errorMs) {
        wallErrorMs = errorMs;
    }

    public long liveClusterId() {
        return open().source().placement().clusterId();
    }

    private long newClusterId() {
        return time.random().nextLong(1, Long.MAX_VALUE >> 12);
    }

    private ArchiveRestore open() {
        startedMs = time.nowMs();
        var restore = new ArchiveRestore(url -> world.openStore(url, NAME, Runnable::run), MemoryStore.URL, null, this);
        if (acceptsLoss) {
            restore.acceptLoss();
        }
        return restore;
    }

    /** Starts new machines on the latest restore. Clients and the gateway then call only those, but the others are left running. */
    public List<Machine> start(Restored restored, int nodes) {
        List<Machine> old = world.machines();
        List<Machine> fresh = Stream.generate(world::addMachine).limit(nodes).toList();
        old.forEach(Machine::abandon);
        Refounding refounding = new Refounding(
                restored.copy.placement(),
                restored.clusterId,
                fresh.stream().map(Machine::member).toList(),
                restored.copy.settings());
        for (Machine machine : fresh) {
            MemoryDisk disk = MemoryDisk.spare(time);
            refounding.prepare(machine.name(), work, disk);
            machine.replaceDisk(disk);
        }
        fresh.forEach(Machine::start);
        return fresh;
    }

    /** It leaves the question of the archive's end unanswered. */
    public Reply tryToPromote() {
        return tryToPromote("{" + OLD_NODES_GONE + '}');
    }

    public Reply tryToPromote(String body) {
        return world.client().await("POST", "/v1/restore/promote", body);
    }

    public void promote() {
        Reply reply = tryToPromote(AS_WHOLE);
        Violation.unless(reply.text("stage").equals("live"), "the promotion failed: %s", reply);
    }

    /** Every node is lost with its disk, and three new ones take over. */
    public void loseAllAndRestore() {
        world.machines().forEach(Machine::destroy);
        start(takeOver(() -> {}), 3);
        promote();
    }

    @Override
    public void await(CompletableFuture<?> call, long limitMs) {
        Violation.unless(time.nowMs() - startedMs < PATIENCE_MS, "a restore has taken two minutes, and isn't done");
        time.passUntil(call::isDone, limitMs);
    }

    @Override
    public <T> void forEach(List<T> items, Consumer<T> action) {
        items.forEach(action);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        time.afterMs(delayMs, task);
    }

    @Override
    public long wallMs() {
        return Timeline.EPOCH_MS + time.nowMs() + wallErrorMs;
    }
}

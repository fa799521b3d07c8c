package pay.tessaly.cluster.archive.upload;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;

/** What the leaders on one node share to write one epoch of the archive. Any reactor may use it. */
public final class Uplink {
    /** A shard that has waited this long for the store takes no new work. */
    public static final long BEHIND_MS = 2000;

    private static final String HEALTH_CHECK = "archive";
    private static final long TICK_MS = 250;
    private static final long FAILURE_SHOWN_MS = 10_000;

    /**
     * How far the archive is with a shard that this node leads.
     *
     * @param hasBase whether the store has a base of this term as leader, and so the history below it
     * @param isCovered whether it has all that left the shard before its gate was shut
     * @param historyLeft the bytes of history that lie in no segment yet
     * @param evicted the bytes of history of which this replica has only outlines
     */
    public record Progress(int shard, boolean hasBase, boolean isCovered, long lagMs, long historyLeft, long evicted) {}

    private record Failure(String why, long atMs) {}

    final Executor worker;
    final Lease lease;
    final LogUploader log;
    final PlacementWatch placements;
    final Map<Integer, Progress> progress = new ConcurrentHashMap<>();
    /** By shard: see {@link Uploader#fault}. */
    final Map<Integer, String> faults = new ConcurrentHashMap<>();

    private final Reactor first;
    private final ObjectStore store;
    private final Names names;
    private final Names.Epoch epoch;
    private final String probe;
    private final SpareCopy spare = new SpareCopy();
    private volatile ArchiveSetting setting;
    private volatile @Nullable ArchiveSetting recorded;
    private volatile @Nullable Failure lastFailure;
    private volatile boolean closed;

    Uplink(Host host, Reactor first, ArchiveSetting setting, long run) {
        this.first = first;
        this.setting = setting;
        store = host.archives().apply(setting.url());
        worker = host.workers().get();
        names = new Names(setting.clusterId());
        epoch = names.epoch(setting.epoch());
        probe = names.probe(run);
        lease = new Lease(first.loop(), store, names, setting.url(), this::noteFailure);
        log = new LogUploader(first.loop(), calls(first.loop(), () -> true), epoch, setting, run);
        placements = new PlacementWatch(calls(first.loop(), () -> true), epoch);
    }

    void start() {
        first.loop().execute(this::tick);
    }

    private void tick() {
        if (closed) {
            first.view().health().pass(HEALTH_CHECK);
            return;
        }
        lease.tick();
        log.probeIfIdle(probe);
        if (setting.stage().waits()) {
            log.renewHead();
        }
        placements.tick(first.view().newest());
        first.view().archivedSettings().learn(placements.newest(), lease.validUntilMs());
        String problem = problem(first.loop().nowMs());
        if (problem.isEmpty()) {
            first.view().health().pass(HEALTH_CHECK);
        } else {
            first.view().health().fail(HEALTH_CHECK, problem);
        }
        first.loop().schedule(TICK_MS, this::tick);
    }

    void follow(ArchiveSetting later) {
        if (!later.equals(setting)) {
            setting = later;
            progress.clear();
        }
    }

    void noteStored(Placement placement) {
        recorded = ArchiveSetting.of(placement);
    }

    /** Whether this node has stored a placement with that setting. */
    public boolean hasRecorded(ArchiveSetting which) {
        return which.equals(recorded);
    }

    void close() {
        closed = true;
    }

    /** Calls from one loop, which end when they are no longer wanted or the archive is turned off. */
    public StoreCalls calls(Loop loop, BooleanSupplier wanted) {
        return new StoreCalls(loop, store, () -> !closed && wanted.getAsBoolean(), lease, spare, this::noteFailure);
    }

    private void noteFailure(String why) {
        lastFailure = new Failure(why, first.loop().nowMs());
    }

    boolean isStuck(long nowMs) {
        return lease.isSilent(nowMs) || log.waitedMs(nowMs) > BEHIND_MS;
    }

    /** Why this node can't write to the store just now, or empty. */
    public String problem(long nowMs) {
        if (isStuck(nowMs)) {
            Failure last = lastFailure;
            return last != null && nowMs - last.atMs < FAILURE_SHOWN_MS
                    ? last.why
                    : "the archive's store is slow, or doesn't answer";
        }
        return "";
    }

    /** Its {@link #problem}, or else what the store lacks of a shard that this node leads. */
    public String complaint(long nowMs) {
        return Stream.concat(
                        Stream.of(problem(nowMs)),
                        progress.keySet().stream().map(shard -> faults.getOrDefault(shard, "")))
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** How long the oldest entry on this node has waited, or the store has been silent. */
    public long lagMs(long nowMs) {
        return progress.values().stream()
                .mapToLong(Progress::lagMs)
                .reduce(Math.max(log.waitedMs(nowMs), lease.isSilent(nowMs) ? lease.ageMs(nowMs) : 0), Math::max);
    }

    long shardsWithOldHistory() {
        return progress.values().stream()
                .filter(shard -> shard.historyLeft > setting.segmentBytes())
                .count();
    }

    public List<Progress> progress() {
        return List.copyOf(progress.values());
    }

    public boolean holdsLease(long nowMs) {
        return lease.isValid(nowMs);
    }

    public ArchiveSetting setting() {
        return setting;
    }

    public Names names() {
        return names;
    }

    public Names.Epoch epoch() {
        return epoch;
    }
}

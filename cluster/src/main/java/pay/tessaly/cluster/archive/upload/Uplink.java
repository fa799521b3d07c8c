package pay.tessaly.cluster.archive.upload;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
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

    private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);
    private static final String HEALTH_CHECK = "archive";
    private static final long TICK_MS = 250;

    /** A cut takes several writes in a row, so a store that is slower than this makes it late by itself. */
    private static final long SLOW_MS = 500;

    /** How long the cuts may take to catch up after the store's trouble. A call that hung is repeated only after ten seconds. */
    private static final long CATCH_UP_MS = 15_000;

    /**
     * How far the archive is with a shard that this node leads.
     *
     * @param hasBase whether the store has a base of this term as leader, and so the history below it
     * @param isSettled whether its gate has done what the stage asks. A shut gate has once the store has all that left the shard before
     * @param historyLeft the bytes of history that lie in no segment yet
     * @param evicted the bytes of history that this replica has evicted
     */
    public record Progress(int shard, boolean hasBase, boolean isSettled, long lagMs, long historyLeft, long evicted) {}

    final Executor worker;
    final ArchiveLease lease;
    final LogUploader log;
    final PlacementWatch placements;
    final CutWatch cuts;
    final Map<Integer, Progress> progress = new ConcurrentHashMap<>();
    /** By shard: see {@link Uploader#fault}. */
    final Map<Integer, String> faults = new ConcurrentHashMap<>();

    final Map<Integer, String> spareFaults = new ConcurrentHashMap<>();

    private final Reactor first;
    private final Function<String, ObjectStore> stores;
    private final Names names;
    private final Names.Epoch epoch;
    private final CallFailures failures;
    private final CallFailures spareFailures;
    private final LogWatch watch;
    private final AtomicInteger losses = new AtomicInteger();
    private final SpareCopy spare = new SpareCopy();
    private volatile ArchiveSetting setting;
    private volatile @Nullable ArchiveSetting recorded;

    private volatile boolean closed;
    private volatile long failedMs = Long.MIN_VALUE;

    Uplink(Host host, Reactor first, ArchiveSetting setting, long run) {
        this.first = first;
        this.setting = setting;
        failures = new CallFailures("the archive's store", first.loop()::nowMs);
        spareFailures = new CallFailures("the spare store", first.loop()::nowMs);
        stores = host.archives();
        worker = host.workers().get();
        names = new Names(setting.clusterId());
        epoch = names.epoch(setting.epoch());
        lease = new ArchiveLease(first.loop(), stores.apply(setting.url()), names, setting.url(), failures::note);
        log = new LogUploader(first.loop(), calls(first.loop(), () -> true), epoch, setting, run, this::logMode);
        placements = new PlacementWatch(calls(first.loop(), () -> true), epoch);
        cuts = new CutWatch(first.loop(), calls(first.loop(), () -> true), epoch);
        watch = new LogWatch(first.loop(), calls(first.loop(), () -> true), epoch, this::noteLoss);
    }

    private LogUploader.Mode logMode() {
        if (!setting.stage().waits()) {
            return LogUploader.Mode.TRAILING;
        }
        return first.view().newest().featureLevel().atLeast(FeatureLevel.V0_7)
                ? LogUploader.Mode.MIRRORED
                : LogUploader.Mode.UNMIRRORED;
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
        log.probeIfIdle();
        watch.tick(log.firstUnstored());
        if (setting.stage().takesCuts()) {
            cuts.tick();
        }
        placements.tick(first.view().newest());
        first.view().archivedSettings().learn(placements.newest(), lease.validUntilMs());
        String problem = problem(first.loop().nowMs());
        if (problem.isEmpty()) {
            first.view().health().pass(HEALTH_CHECK);
        } else {
            first.view().health().fail(HEALTH_CHECK, problem);
        }
        if (!problem.isEmpty()
                || failures.mayHoldCutsUp()
                || log.waitedMs(first.loop().nowMs()) > SLOW_MS) {
            failedMs = first.loop().nowMs();
        }
        first.loop().schedule(TICK_MS, this::tick);
    }

    /** The mount point of a lost volume lacks that object too. */
    private void noteLoss(String object) {
        calls(first.loop(), () -> true).get(names.opened(), mark -> mark.ifPresent(_ -> storeAnew(object)));
    }

    private void storeAnew(String object) {
        if (!progress.isEmpty()) {
            LOG.warn("the archive's store has lost {}, so this node's leaders store their shards anew", object);
        }
        stores.apply(setting.url()).startAfresh(names.root());
        losses.incrementAndGet();
    }

    /** It rises whenever the store is found to have lost a part of this node's log. */
    int losses() {
        return losses.get();
    }

    void follow(ArchiveSetting later) {
        if (!later.equals(setting)) {
            setting = later;
            progress.clear();
        }
    }

    /** Goes on, on the caller's loop, once a restore would miss what the log has noted as stored. A trailing archive doesn't wait for that. */
    void onceInHead(Loop caller, Runnable then) {
        if (setting.stage().waits()) {
            log.renewHead(() -> caller.execute(then));
        } else {
            then.run();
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
        return callsTo(stores.apply(setting.url()), failures, loop, wanted);
    }

    StoreCalls callsToSpare(String url, Placement placement, Loop loop, BooleanSupplier wanted) {
        return callsTo(MountedSpare.at(url, stores, placement), spareFailures, loop, wanted);
    }

    private StoreCalls callsTo(ObjectStore store, CallFailures noted, Loop loop, BooleanSupplier wanted) {
        return new StoreCalls(loop, store, () -> !closed && wanted.getAsBoolean(), lease, spare, noted);
    }

    /** Whether the store's trouble explains that the last cut is this old. Trouble that only this node has stops no other's uploads. */
    boolean excusesCutOf(long cutMs, long nowMs) {
        return failedMs >= Math.max(cutMs, nowMs - CATCH_UP_MS)
                && !first.view().health().isImpaired();
    }

    boolean isStuck(long nowMs) {
        return lease.isSilent(nowMs) || log.waitedMs(nowMs) > BEHIND_MS;
    }

    /** Why this node can't write to the store just now, or empty. */
    public String problem(long nowMs) {
        return isStuck(nowMs) ? failures.recent().orElse("the archive's store is slow, or doesn't answer") : "";
    }

    /**
     * Its {@link #problem}, a call that keeps failing, or what a store lacks of a shard that this node leads. Any complaint keeps a new
     * archive from coming on, and nothing protects the cluster until it has. So the spare store's troubles are told only after that.
     */
    public String complaint(long nowMs) {
        String own = firstOf(Stream.of(problem(nowMs), failures.lasting()), faults);
        if (!own.isEmpty() || setting.stage() == ArchiveSetting.Stage.COPYING) {
            return own;
        }
        String ofSpare = firstOf(Stream.of(spareFailures.lasting()), spareFaults);
        return ofSpare.isEmpty() ? "" : "in the spare store, which no payment waits for: " + ofSpare;
    }

    private String firstOf(Stream<String> texts, Map<Integer, String> byShard) {
        return Stream.concat(texts, progress.keySet().stream().map(shard -> byShard.getOrDefault(shard, "")))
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

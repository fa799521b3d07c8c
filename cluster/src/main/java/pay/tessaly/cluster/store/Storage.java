package pay.tessaly.cluster.store;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Custody;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.View;

/** Opens a node's data at start, and hands each shard its part. */
public final class Storage {
    /** See {@link KeyHash}. */
    public static final int KEY_HASH_BITS = 80;

    /** Files that couldn't be used go here, for an operator to look at. Nothing reads or deletes them. */
    static final String SET_ASIDE = "set-aside";

    static final String SHARDS = "shards";

    /** For so many loops, one shard at a time seals a segment. That is several times what they write. */
    private static final int LOOPS_PER_SEALING = 4;

    /** That is 4 GiB, or some minutes of the busiest sale. */
    private static final int MAX_UNSEALED_LOG_SEGMENTS = 256;

    private static final int FREE_BYTES_PER_UNSEALED = 8;

    /** Below this, new work is refused, so that open work has room to finish. */
    static final long RESERVE_BYTES = 512L << 20;

    private final Host host;
    private final int keyHashBits;
    private final String node;
    private final View view;
    private final StoredSegments stored;
    private final long foundClusterId;
    private final Wal wal;
    private final DamageCounts damage = new DamageCounts();
    private final FilterMemory filters;
    private final AtomicLong keys = new AtomicLong();
    private final Map<Integer, Recovered> recovered = new ConcurrentHashMap<>();
    private final Map<Integer, Lineage> lineages = new ConcurrentHashMap<>();

    /** One for each shard, for good, so that a replica's deletion comes before the next one's creation. */
    private final Map<Integer, ShardWorker> workers = new ConcurrentHashMap<>();

    private final DiskBudget budget;
    private final SyncTurns turns = new SyncTurns();
    private final Semaphore sealingTurns;
    private final LogSummary.Copies summaries;
    private final Executor summaryWriter;
    private volatile LogSummary savedSummary;
    private volatile boolean summarizing;

    /** @throws IllegalArgumentException if the folder holds another cluster's shards. Nothing has been changed then */
    public Storage(Host host, int segmentBytes, int keyHashBits, String node, View view, StoredSegments stored) {
        this.stored = stored;
        this.keyHashBits = keyHashBits;
        this.host = host;
        this.node = node;
        this.view = view;
        filters = new FilterMemory(host.disk().spareMemoryBytes());
        sealingTurns = new Semaphore(Math.ceilDiv(host.loops().size(), LOOPS_PER_SEALING));
        summaries = new LogSummary.Copies(host.disk());
        summaryWriter = host.workers().get();
        LogSummary summary = summaries.read();
        List<Integer> shards = Segments.numbersIn(host.disk(), SHARDS).stream()
                .map(Long::intValue)
                .toList();
        Recovery recovery = new Recovery(host.disk(), node, shards, summary, damage);
        foundClusterId = recovery.clusterIds().stream().findFirst().orElse(View.NO_CLUSTER);
        recovery.clusterIds().forEach(this::requireOwnCluster);

        long end = recovery.logReader(owner()).recover(summary);
        recovered.putAll(recovery.finish(owner()));
        Segments segments = new Segments(host.disk(), segmentBytes);
        budget = new DiskBudget(view, segments::bytes);
        segments.markDamaged(
                recovery.firstGap(),
                () -> damage.found(DamageCounts.Part.LOG) > damage.repaired(DamageCounts.Part.LOG));
        wal = new Wal(segments, host.logWriter(), this::owner, end, Math.max(end, recovery.highestPosition()));
        recovered.forEach(this::register);
        savedSummary = wal.summary();
        summaries.write(savedSummary);
    }

    /** Counts the keys that all of this node's histories have been given since it started. */
    AtomicLong keys() {
        return keys;
    }

    private void register(int shard, Recovered replica) {
        wal.note(shard, replica.log().tail());
        lineages.put(shard, replica.log().committedLineage());
        CheckpointFile saved = replica.saved();
        if (saved != null) {
            wal.keep(shard, saved.checkpoint().walPosition());
        }
    }

    /** The cluster that this folder belongs to, even if its placement is lost, or {@link View#NO_CLUSTER}. */
    public long clusterId() {
        return view.hasPlacement() ? view.clusterId() : foundClusterId;
    }

    private void requireOwnCluster(long found) {
        if (found != View.NO_CLUSTER && found != clusterId()) {
            throw new IllegalArgumentException(
                    "the data folder holds shards of another cluster; give this node its own folder, or an empty one");
        }
    }

    Owner owner() {
        return new Owner(
                clusterId(), node, view.hasPlacement() ? view.placement().featureLevel() : FeatureLevel.V0_2);
    }

    /** The shards that were found on disk and haven't been opened. */
    public Set<Integer> unopened() {
        return new TreeSet<>(recovered.keySet());
    }

    /** The store must be loaded before use. It is empty, unless the shard was found on disk. */
    public ShardStore open(
            int shard, Loop loop, Custody custody, PeerCopies peers, Consumer<CorruptException> onCorrupt) {
        requireOwnCluster(foundClusterId);
        Recovered found = recovered.remove(shard);
        Jobs jobs = new Jobs(
                worker(shard), worker(shard)::executeInTurn, SyncTurns.sliceBytes(wal), custody.loop(), onCorrupt);
        return new ShardStore(shard, this, loop, custody, peers, jobs, found == null ? Recovered.nothing() : found);
    }

    /**
     * Reads a replica that was closed from the disk again, as a restart would, since its state may be half changed.
     *
     * @param setAside whether to give up the copy, and start an empty one
     * @param then runs on the loop, once {@link #open} will find the result
     */
    public void reopen(int shard, boolean setAside, Loop loop, Runnable then) {
        LogSummary summary = wal.summary();
        wal.whenDurable(summary.end(), worker(shard), () -> {
            if (setAside) {
                setAside(shard, "checkpoint");
                setAside(shard, Outlines.FOLDER);
                setAside(shard, "history");
                setAside(shard, SegmentFolder.NAME);
                forget(shard);
            } else {
                Recovery recovery = new Recovery(host.disk(), node, List.of(shard), summary, damage);
                recovery.logReader(owner()).reread(summary);
                recovered.putAll(recovery.finish(owner()));
            }
            loop.execute(then);
        });
    }

    void setAside(int shard, String file) {
        if (host.disk().list(folderOf(shard)).contains(file)) {
            host.disk()
                    .rename(
                            folderOf(shard) + '/' + file,
                            "%s/shard-%d-%s-%d".formatted(SET_ASIDE, shard, file, wal.end()));
        }
    }

    void forget(int shard) {
        wal.release(shard);
        lineages.remove(shard);
        budget.forget(shard);
    }

    private ShardWorker worker(int shard) {
        return workers.computeIfAbsent(
                shard, _ -> new ShardWorker(host.workers().get(), wal, turns));
    }

    /** Saves a {@link LogSummary} if the log has changed. One loop calls it, a few times a second at most. */
    public void summarize() {
        LogSummary summary = wal.summary();
        if (!summarizing && !summary.equals(savedSummary)) {
            summarizing = true;
            wal.whenDurable(summary.end(), summaryWriter, () -> {
                summaries.write(summary);
                savedSummary = summary;
                summarizing = false;
            });
        }
    }

    /** A position up to which the write-ahead log is on disk. For any thread. */
    public long syncedPosition() {
        return savedSummary.end();
    }

    /** Of every shard on this disk, as of its last tick. For any thread. */
    public Map<Integer, Lineage> lineages() {
        return lineages;
    }

    public DamageCounts damage() {
        return damage;
    }

    public FilterMemory filters() {
        return filters;
    }

    /** Whether some shard's disk work has piled up: see {@link ShardWorker}. */
    public boolean isBacklogged() {
        return wal.isPaused();
    }

    public boolean isNearlyFull() {
        return host.disk().freeBytes() < RESERVE_BYTES;
    }

    Disk disk() {
        return host.disk();
    }

    HistoryFile openHistory(int shard, HistoryChecksums checksums) {
        return new HistoryFile(disk(), filters, folderOf(shard), checksums, damage, keyHashBits);
    }

    public DiskBudget budget() {
        return budget;
    }

    /** Whether busy replicas may put their sealing off: see {@link SealingPace}. */
    boolean maySealLater() {
        long roomBytes = Math.min(budget.allowedUnsealedBytes(), disk().freeBytes() / FREE_BYTES_PER_UNSEALED);
        return budget.unsealedBytes() < Math.min((long) MAX_UNSEALED_LOG_SEGMENTS * wal.segmentBytes(), roomBytes);
    }

    Semaphore sealingTurns() {
        return sealingTurns;
    }

    StoredSegments segments() {
        return stored;
    }

    Wal wal() {
        return wal;
    }

    static String folderOf(int shard) {
        return SHARDS + '/' + shard;
    }

    static String checkpointOf(int shard) {
        return folderOf(shard) + "/checkpoint";
    }
}

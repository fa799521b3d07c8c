package pay.tessaly.node.restore;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.backup.RestoredSettings;
import pay.tessaly.cluster.archive.layout.StoredCut;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.RestorePoint;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.restore.ArchivedCluster;
import pay.tessaly.cluster.restore.ArchivedHistory;
import pay.tessaly.cluster.restore.BlockingStore;
import pay.tessaly.cluster.restore.Foreground;
import pay.tessaly.cluster.restore.Replay;
import pay.tessaly.cluster.restore.RestoreException;
import pay.tessaly.cluster.restore.ShardReplay;
import pay.tessaly.cluster.restore.Source;
import pay.tessaly.cluster.restore.Succession;
import pay.tessaly.engine.backup.CutOrder;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.node.ShardStates;

/**
 * Turns an archive into what a backup is: every shard's history and image in a work folder, and a placement. What the work folder
 * has from an earlier run isn't fetched again. Each method throws a {@link RestoreException} rather than restore a part.
 */
public final class ArchiveRestore {
    /** A running cluster's new leader, split or deletion can spoil a reading. The next has little to fetch, and so is short. */
    private static final int MAX_READINGS = 8;

    /**
     * @param settings the changes that the new cluster starts with
     * @param endMs the time of day up to which it has everything
     */
    public record Copy(
            Source source,
            Map<String, String> settings,
            Map<Integer, Long> evictedEnds,
            Map<Integer, Long> historyEnds,
            long endMs) {
        public Placement placement() {
            return source.placement();
        }
    }

    private final String url;
    private final Foreground foreground;
    private final Succession succession;
    private final ArchivedCluster cluster;
    private final ArchivedHistory segments;
    private boolean acceptsLoss;

    /** @param meant which of the store's clusters, if it has several */
    public ArchiveRestore(
            Function<String, ObjectStore> stores, String url, @Nullable String meant, Foreground foreground) {
        this.url = url;
        this.foreground = foreground;
        succession = new Succession(new BlockingStore(stores.apply(url), foreground));
        cluster = succession.liveCluster(meant);
        segments = new ArchivedHistory(cluster, stores);
    }

    /** From now on the archive may lack its newest objects, and is restored as a backup is. */
    public void acceptLoss() {
        acceptsLoss = true;
    }

    /** What a restore would read just now. */
    public Source source() {
        Source source = Source.in(cluster);
        return acceptsLoss ? source.lackingItsEnd() : source;
    }

    /** Only reads the store, and the cluster may be running. The result can never be promoted. */
    public Copy drill(Disk work, long newClusterId) {
        Copy copy = untilSteady(() -> read(work, newClusterId, true));
        copy.settings.putAll(StandbySetting.DRILL);
        return copy;
    }

    private static <T> T untilSteady(Supplier<T> reading) {
        for (int readings = 1; ; readings++) {
            try {
                return reading.get();
            } catch (RestoreException failure) {
                if (!failure.isIncomplete() || readings == MAX_READINGS) {
                    throw failure;
                }
            }
        }
    }

    /**
     * Stops the cluster for good, and gives all that its archive has. Every shard is replayed first, so a
     * cluster that still runs is sealed only if its archive can be read.
     */
    public Copy takeOver(Disk work, long newClusterId, Runnable beforeSeal) {
        succession.requireConditionalWrites(cluster);
        var _ = untilSteady(() -> {
            Source source = source();
            try (Replay<OfflineShard> replay = open(source, work)) {
                replay.load(startOf(source, replay, true));
                foreground.forEach(replay.shards(), ShardReplay::requireIntact);
                return true;
            }
        });
        requireAgreement(work, newClusterId);
        beforeSeal.run();
        succession.fence(cluster, newClusterId);
        Copy copy = read(work, newClusterId, false);
        succession.open(cluster, segments, newClusterId, copy.evictedEnds, copy.historyEnds);
        ArchiveSetting old = copy.source.newest();
        ArchiveSetting.Stage stage = old.stage().trails() ? ArchiveSetting.Stage.CATCHING_UP : ArchiveSetting.Stage.ON;
        copy.settings.putAll(
                ArchiveMove.continuing(new ArchiveSetting(newClusterId, 1, stage, old.segmentBytes(), url)));
        copy.settings.putAll(StandbySetting.succeeding(
                new StandbySetting.Predecessor(old.clusterId(), copy.endMs), copy.source.lastWrittenMs()));
        return copy;
    }

    /** A running cluster may spoil each such reading, which must not keep it from being taken over. */
    private void requireAgreement(Disk work, long newClusterId) {
        var _ = untilSteady(() -> {
            try {
                return Optional.of(read(work, newClusterId, true));
            } catch (RestoreException failure) {
                if (!failure.isUnsteady()) {
                    throw failure;
                }
                return Optional.empty();
            }
        });
    }

    private Copy read(Disk work, long newClusterId, boolean mayBeRunning) {
        Source source = source();
        Placement placement = source.placement();
        try (Replay<OfflineShard> replay = open(source, work)) {

            // All is settled before anything is read, or a slow reading would lengthen the next, and be spoiled by a
            // new leader.
            Replay.Start start = startOf(source, replay, mayBeRunning);
            StoredCut stored = source.cut();
            IntToLongFunction lastEntry = stored == null
                    ? start.reliedOn()
                    : shard -> stored.spanOf(shard).to();
            List<Replay.Reach> reaches = new ArrayList<>();
            if (stored != null) {
                CutOrder.of(placement)
                        .forEach(_ -> reaches.add(new Replay.Reach(start.reach().lastObjects(), lastEntry)));
            } else if (mayBeRunning) {
                CutOrder.of(placement)
                        .forEach(_ -> reaches.add(replay.present(start.bases().values())));
                requireSameShape(source);
                replay.requireSameLeaders(start);
            }
            long endMs = source.endMs();
            Cut cut = new Cut(placement, replay, endMs);
            replay.load(start);
            if (!reaches.isEmpty()) {
                cut.align(reaches);
            }
            replay.requireWhole(lastEntry);
            cut.check();
            cut.acknowledge();
            foreground.forEach(replay.shards(), ShardReplay::finish);
            return copyOf(source, replay, newClusterId, endMs);
        }
    }

    private Copy copyOf(Source source, Replay<OfflineShard> replay, long newClusterId, long endMs) {
        Placement placement = source.placement();
        Map<Integer, Long> historyEnds = new HashMap<>();
        replay.shards().forEach(shard -> historyEnds.put(shard.shard().id(), shard.archivedEnd()));
        Map<Integer, Long> evictedEnds = new HashMap<>();
        replay.shards().forEach(shard -> evictedEnds.put(shard.shard().id(), shard.evictedEnd()));
        Map<String, String> settings = new HashMap<>(
                source.isComplete()
                        ? RecoveryStage.carriedOver(placement, newClusterId)
                        : RestoredSettings.forRecovery(placement, endMs));
        if (Tiering.isUsed(placement)) {
            settings.putAll(Tiering.EARLIER_STORES.to(List.of(new Tiering.Store(placement.clusterId(), url))));
        }
        new RestorePoint(placement.clusterId(), endMs, historyEnds).addTo(placement, settings);
        return new Copy(source, settings, evictedEnds, historyEnds, endMs);
    }

    private static Replay.Start startOf(Source source, Replay<OfflineShard> replay, boolean mayBeRunning) {
        return source.cut() == null
                ? replay.newestStart(source.isComplete(), mayBeRunning)
                : replay.startOf(source.cut());
    }

    private Replay<OfflineShard> open(Source source, Disk work) {
        return new Replay<>(
                source.epoch(),
                segments,
                source.placement(),
                work,
                (shard, history) -> new OfflineShard(ShardStates.create(source.placement(), shard, history)));
    }

    private static void requireSameShape(Source source) {
        Placement now = source.epoch().placement().placement();
        if (!working(source.placement()).equals(working(now))) {
            throw RestoreException.unsteady("shards were split during each reading; try again");
        }
        if (GatewayRoster.of(source.placement()).count()
                != GatewayRoster.of(now).count()) {
            throw RestoreException.unsteady("gateways were added during each reading; try again");
        }
    }

    private static List<Split> working(Placement placement) {
        return placement.splits().all().stream()
                .filter(split -> split.stage() != Split.Stage.NEW)
                .toList();
    }
}

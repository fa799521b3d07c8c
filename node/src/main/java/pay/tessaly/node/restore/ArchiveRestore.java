package pay.tessaly.node.restore;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.RestorePoint;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.restore.ArchivedCluster;
import pay.tessaly.cluster.restore.BlockingStore;
import pay.tessaly.cluster.restore.Foreground;
import pay.tessaly.cluster.restore.Replay;
import pay.tessaly.cluster.restore.RestoreException;
import pay.tessaly.cluster.restore.ShardReplay;
import pay.tessaly.cluster.restore.Succession;
import pay.tessaly.engine.backup.CutOrder;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.node.ShardStates;

/**
 * Turns an archive into what a backup is: every shard's history and image in a work folder, and a placement. What the work folder
 * has from an earlier run isn't fetched again. Each method throws a {@link RestoreException} rather than restore a part.
 */
public final class ArchiveRestore {
    /** A running cluster's new leader, split or deletion can spoil a reading. The next has little to fetch, and so is short. */
    private static final int MAX_READINGS = 8;

    /** @param settings the changes that the new cluster starts with */
    public record Copy(Placement placement, Map<String, String> settings, Map<Integer, Long> historyEnds) {}

    private final String url;
    private final Foreground foreground;
    private final Succession succession;
    private final ArchivedCluster cluster;

    /** @param meant which of the store's clusters, if it has several */
    public ArchiveRestore(ObjectStore store, String url, @Nullable String meant, Foreground foreground) {
        this.url = url;
        this.foreground = foreground;
        succession = new Succession(new BlockingStore(store, foreground));
        cluster = succession.liveCluster(meant);
    }

    /** The newest that is stored. */
    public Placement placement() {
        Placement placement = cluster.placement().placement();
        ArchiveSetting setting = ArchiveSetting.of(placement);
        if (setting == null || !setting.stage().isComplete()) {
            throw new RestoreException(
                    "the archive of cluster " + placement.clusterName()
                            + " there was given up, or never fully turned on, so it may lack payments; restore the archive that replaced it, or a backup");
        }
        return placement;
    }

    /** Only reads the store, and the cluster may be running. The result can never be promoted. */
    public Copy drill(Disk work, long newClusterId) {
        Copy copy = untilSteady(() -> read(work, newClusterId, true));
        copy.settings.put(StandbySetting.NAME, StandbySetting.DRILL);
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
     * Stops the cluster for good, and gives all that it has ever confirmed or acted on. Every shard is replayed first, so a
     * cluster that still runs is sealed only if its archive can be read.
     */
    public Copy takeOver(Disk work, long newClusterId, Runnable beforeSeal) {
        succession.requireConditionalWrites(cluster);
        var _ = untilSteady(() -> {
            try (Replay<OfflineShard> replay = open(placement(), work)) {
                replay.load(replay.newestStart());
                return true;
            }
        });
        beforeSeal.run();
        succession.fence(cluster, newClusterId);
        Copy copy = read(work, newClusterId, false);
        succession.open(cluster, newClusterId, copy.historyEnds);
        int segmentBytes = requireNonNull(ArchiveSetting.of(copy.placement)).segmentBytes();
        copy.settings.put(
                ArchiveSetting.NAME,
                new ArchiveSetting(newClusterId, 1, ArchiveSetting.Stage.ON, segmentBytes, url).value());
        copy.settings.put(StandbySetting.NAME, StandbySetting.succeeding(copy.placement.clusterId()));
        return copy;
    }

    private Copy read(Disk work, long newClusterId, boolean mayBeRunning) {
        Placement placement = placement();
        try (Replay<OfflineShard> replay = open(placement, work)) {
            // All is settled before anything is read, or a slow reading would lengthen the next, and be spoiled by a
            // new leader.
            Replay.Start start = replay.newestStart();
            List<Replay.Reach> reaches = new ArrayList<>();
            if (mayBeRunning) {
                CutOrder.of(placement)
                        .forEach(_ -> reaches.add(replay.present(start.bases().values())));
                requireSameSplits(placement);
            }
            replay.load(start);
            Cut cut = new Cut(placement, replay, foreground.wallMs());
            Map<Integer, Long> historyEnds = new HashMap<>();
            replay.shards().forEach(shard -> historyEnds.put(shard.shard().id(), shard.historyEnd()));
            if (mayBeRunning) {
                cut.align(reaches);
            }
            cut.check();
            cut.acknowledge();
            foreground.forEach(replay.shards(), ShardReplay::finish);
            Map<String, String> settings = new HashMap<>(RecoveryStage.carriedOver(placement, newClusterId));
            new RestorePoint(placement.clusterId(), foreground.wallMs(), historyEnds).addTo(placement, settings);
            return new Copy(placement, settings, historyEnds);
        }
    }

    private Replay<OfflineShard> open(Placement placement, Disk work) {
        return new Replay<>(
                cluster,
                placement,
                work,
                (shard, history) -> new OfflineShard(ShardStates.create(placement, shard, history)));
    }

    private void requireSameSplits(Placement before) {
        if (!working(before).equals(working(placement()))) {
            throw RestoreException.incomplete("shards were split during each reading; try again");
        }
    }

    private static List<Split> working(Placement placement) {
        return placement.splits().all().stream()
                .filter(split -> split.stage() != Split.Stage.NEW)
                .toList();
    }
}

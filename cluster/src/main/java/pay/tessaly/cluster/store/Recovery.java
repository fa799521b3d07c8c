package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;

/** Reads replicas back from their checkpoints and the write-ahead log. Whatever it finds damaged, it deletes nothing. */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final Disk disk;
    private final DamageCounts counts;
    private final boolean hasSummary;
    private final LogReplay replay;
    private final Map<Integer, CheckpointFile> checkpoints = new TreeMap<>();
    private final Map<Integer, LogState> emptied = new TreeMap<>();
    private final List<Integer> unfinished = new ArrayList<>();

    Recovery(Disk disk, String node, Collection<Integer> shards, @Nullable LogSummary summary, DamageCounts counts) {
        this.disk = disk;
        this.counts = counts;
        hasSummary = summary != null;
        replay = new LogReplay(summary);
        for (int shard : shards) {
            CheckpointFile saved = CheckpointFile.read(disk, shard, node);
            if (saved == null && isUnfinished(shard, summary)) {
                unfinished.add(shard);
            } else if (saved == null) {
                emptied.put(shard, replay.addEmpty(shard));
            } else {
                checkpoints.put(shard, saved);
                replay.add(shard, saved.checkpoint());
            }
        }
    }

    /** A new replica gets its folder before its first checkpoint, and logs nothing until it has that. */
    private boolean isUnfinished(int shard, @Nullable LogSummary summary) {
        return summary != null && !summary.tails().containsKey(shard) && disk.read(Storage.checkpointOf(shard)) == null;
    }

    /** The clusters that the checkpoints say they belong to. */
    Set<Long> clusterIds() {
        return checkpoints.values().stream()
                .map(CheckpointFile::owner)
                .filter(Objects::nonNull)
                .map(Owner::clusterId)
                .collect(Collectors.toSet());
    }

    long highestPosition() {
        return checkpoints.values().stream()
                .mapToLong(saved -> saved.checkpoint().walPosition())
                .max()
                .orElse(0);
    }

    LogReader logReader(Owner owner) {
        return new LogReader(disk, owner.logId(), replay.from(), replay);
    }

    long firstGap() {
        return replay.firstGap();
    }

    /**
     * Without a summary, a log whose last files are gone or blank looks whole. A folder of an older release may do without one, and a
     * checkpoint from a backup is older than both.
     */
    private boolean mayHaveLostItsEnd(CheckpointFile saved, Owner folder) {
        return (saved.owner() != null && folder.level().atLeast(FeatureLevel.V0_4))
                || (saved.checkpoint().walPosition() > 0 && Segments.list(disk).isEmpty());
    }

    /** After the log has been read. */
    Map<Integer, Recovered> finish(Owner folder) {
        checkpoints.forEach((shard, saved) -> {
            if (!hasSummary && mayHaveLostItsEnd(saved, folder)) {
                replay.doubt(shard);
            }
        });
        replay.finish();
        Map<Integer, Recovered> all = new TreeMap<>();
        checkpoints.forEach((shard, saved) -> {
            LogState log = saved.checkpoint().log();
            boolean isShort = !log.lost.equals(LogPosition.EMPTY);
            if (isShort) {
                LOG.error(
                        "the log of shard {} is whole only up to entry {}",
                        shard,
                        log.last().index());
            }
            all.put(shard, new Recovered(saved, log, isShort ? DamageCounts.Part.LOG : null, replay.foundDamage()));
        });
        if (replay.foundDamage() && all.values().stream().allMatch(replica -> replica.loss() == null)) {
            counts.countFound(DamageCounts.Part.LOG);
            counts.countRepaired(DamageCounts.Part.LOG);
        }
        emptied.forEach((shard, log) -> {
            LOG.error("shard {} has no intact checkpoint, so it will be copied from its peers", shard);
            log.lost = log.lost.max(log.last());
            log.unapplied.clear();
            all.put(shard, new Recovered(null, log, DamageCounts.Part.CHECKPOINT, false));
        });
        unfinished.forEach(shard -> all.put(shard, Recovered.nothing()));
        all.values().stream().map(Recovered::loss).filter(Objects::nonNull).forEach(counts::countFound);
        return all;
    }
}

package pay.tessaly.cluster.restore;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.StoredCut;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;

/**
 * What a restore reads: the newest epoch that is complete, or has a cut.
 *
 * @param cut null if that epoch is synchronous. Nothing left a shard before it was stored, so the shards agree with
 *     each other wherever their logs end
 * @param newest the archive's setting, as the store last heard of it
 * @param isComplete whether it has all that the cluster confirmed, as far as the store knows
 */
public record Source(
        ArchivedCluster epoch,
        Placement placement,
        @Nullable StoredCut cut,
        ArchiveSetting newest,
        boolean isComplete) {
    /** @throws RestoreException if there is none */
    public static Source in(ArchivedCluster cluster) {
        List<ArchivedCluster> epochs = cluster.epochs();
        ArchiveSetting newest = null;
        for (ArchivedCluster epoch : epochs) {
            if (epoch.hasPlacement()) {
                Placement placement = epoch.placement().placement();
                ArchiveSetting setting = ArchiveSetting.latest(placement);
                if (setting == null) {
                    break;
                }
                newest = newest == null ? Objects.requireNonNullElse(ArchiveMove.upcoming(placement), setting) : newest;
                if (setting.stage().isComplete()) {
                    return new Source(epoch, placement, null, newest, epoch == epochs.getFirst());
                }
                Optional<StoredCut> cut = epoch.newestCut();
                if (cut.isPresent()) {
                    return new Source(epoch, cut.get().placement(), cut.get(), newest, false);
                }
            }
            if (epoch.isOnElsewhere()) {
                break;
            }
        }
        throw new RestoreException(
                "the archive of cluster " + cluster.placement().placement().clusterName()
                        + " there was given up, or never fully turned on, so it may lack payments; restore the archive that replaced it, or a backup");
    }

    /** For a store that is known to have lost its newest objects. */
    public Source lackingItsEnd() {
        return new Source(epoch, placement, cut, newest, false);
    }

    /** The time of day up to which it has everything. */
    public long endMs() {
        return cut != null
                ? cut.atMs()
                : epoch.lastObjects().mapToLong(LogObject::atMs).reduce(0, Math::max);
    }

    /**
     * The time of day at which a node last wrote to it. Each renews its head every second, and an idle leader of release 0.5, which had
     * none, added to its log every five minutes. If it is known to lack its end, this is the time of what it has.
     */
    public long lastWrittenMs() {
        return isComplete
                ? epoch.heads()
                        .mapToLong(LogObject::atMs)
                        .filter(atMs -> atMs > 0)
                        .max()
                        .orElseGet(this::endMs)
                : endMs();
    }
}

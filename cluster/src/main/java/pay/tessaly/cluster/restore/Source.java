package pay.tessaly.cluster.restore;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.StoredCut;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;

/**
 * What a restore reads: the newest epoch that is complete, or has a cut.
 *
 * @param cut null if the cluster waited for that epoch, which then agrees wherever it ends
 * @param newest the archive's setting, as the store last heard of it
 */
public record Source(
        ArchivedCluster epoch,
        Placement placement,
        @Nullable StoredCut cut,
        ArchiveSetting newest) {
    /** @throws RestoreException if there is none */
    public static Source in(ArchivedCluster cluster) {
        List<ArchivedCluster> epochs = cluster.epochs();
        Placement last = epochs.stream().findFirst().orElse(cluster).placement().placement();
        ArchiveSetting newest = ArchiveSetting.of(last);
        for (ArchivedCluster epoch : epochs) {
            Placement placement =
                    epoch == epochs.getFirst() ? last : epoch.placement().placement();
            ArchiveSetting setting = ArchiveSetting.of(placement);
            if (newest == null
                    || setting == null
                    || setting.stage() == ArchiveSetting.Stage.COPYING
                    || !setting.url().equals(newest.url())) {
                break;
            }
            if (setting.stage().isComplete()) {
                return new Source(epoch, placement, null, newest);
            }
            Optional<StoredCut> cut = epoch.newestCut();
            if (cut.isPresent()) {
                return new Source(epoch, cut.get().placement(), cut.get(), newest);
            }
        }
        throw new RestoreException(
                "the archive of cluster " + last.clusterName()
                        + " there was given up, or never fully turned on, so it may lack payments; restore the archive that replaced it, or a backup");
    }

    /** Whether it has all that the cluster confirmed, as far as the store knows. */
    public boolean isComplete() {
        return newest.stage().isComplete();
    }

    /** The time of day up to which it has everything. */
    public long endMs() {
        return cut != null
                ? cut.atMs()
                : epoch.lastObjects().mapToLong(LogObject::atMs).reduce(0, Math::max);
    }
}

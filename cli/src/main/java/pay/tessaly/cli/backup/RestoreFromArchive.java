package pay.tessaly.cli.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.Archives;
import pay.tessaly.cluster.objects.ArchiveKey;
import pay.tessaly.cluster.objects.StoreAddress;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.restore.RestoreException;
import pay.tessaly.node.restore.ArchiveRestore;

/** Makes the data folders of a new cluster from an archive. What it has fetched stays in a cache beside them until a take-over. */
final class RestoreFromArchive {
    /** Shows that the cache is this command's to delete. */
    private static final String CACHE_MARK = "archive-cache";

    private final String url;
    private final NodeFolders folders;
    private final Path cache;
    private final ArchiveRestore archive;

    RestoreFromArchive(String url, @Nullable String cluster, boolean acceptsLoss, NodeFolders folders) {
        this.url = url;
        this.folders = folders;
        cache = folders.beside(".cache");
        var archives = new Archives(ArchiveKey.fromEnvironment(RestoreFromArchive::secret), Path.of(""));
        archive = new ArchiveRestore(archives, url, cluster, new RealForeground());
        if (acceptsLoss) {
            archive.acceptLoss();
        }
    }

    private static String secret(String variable) {
        String value = System.getenv().getOrDefault(variable, "");
        if (value.isBlank()) {
            throw new CommandFailure("the archive is encrypted: set " + ArchiveKey.VARIABLE
                    + " as the nodes had it, or their TPAY_CLUSTER_SECRET if they had none");
        }
        return value;
    }

    /** @param lacksAfter null if it has all that the cluster confirmed */
    record Restored(Placement placement, @Nullable Instant lacksAfter) {}

    Restored restore(boolean takesOver) throws IOException {
        Placement old = archive.source().placement();
        folders.check(old);
        Disk work = openCache();
        try {
            ArchiveRestore.Copy copy = takesOver
                    ? archive.takeOver(work, folders.clusterId(), () -> announceSeal(old))
                    : archive.drill(work, folders.clusterId());
            Path draft = cache.resolve("partial");
            Folders.delete(draft);
            Placement restored = folders.write(copy.placement(), copy.settings(), work, draft);
            if (takesOver) {
                Folders.delete(cache);
            }
            return new Restored(restored, copy.source().isComplete() ? null : Instant.ofEpochMilli(copy.endMs()));
        } catch (RestoreException failure) {
            if (!failure.isIncomplete()
                    || failure.isUnsteady()
                    || !archive.source().isComplete()) {
                throw failure;
            }
            throw new CommandFailure(
                    failure.getMessage()
                            + ". If its newest objects are gone for good, --accept-data-loss may restore the rest",
                    failure);
        } catch (CorruptException damage) {
            throw new CommandFailure(damage.getMessage() + "; delete " + cache + ", and try again", damage);
        }
    }

    private Disk openCache() throws IOException {
        if (!Files.exists(cache.resolve(CACHE_MARK))) {
            Backup.requireNew(cache);
            Files.createFile(Files.createDirectories(cache).resolve(CACHE_MARK));
        }
        return Backup.create(cache);
    }

    private void announceSeal(Placement old) {
        System.err.printf(
                "The archive is whole. Sealing cluster %s, and waiting %d s for its nodes to stop.%n",
                old.clusterName(), Mark.LEASE_OVER_EVERYWHERE_MS / 1000);
        String theirs = requireNonNull(ArchiveSetting.of(old)).url();
        if (!StoreAddress.isSame(theirs, url)) {
            System.err.printf(
                    "Its nodes used %s. If %s is only a copy of that, they won't see the seal: stop them yourself.%n",
                    theirs, url);
        }
    }
}

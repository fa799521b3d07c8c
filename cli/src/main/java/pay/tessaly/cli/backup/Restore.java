package pay.tessaly.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import pay.tessaly.api.backup.RestoredSettings;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.cluster.store.Snapshot;
import pay.tessaly.engine.backup.Manifest;

/** Makes the data folders of a new cluster from a backup. It needs no running node. */
public final class Restore {
    /** Shows that a folder is what an interrupted restore left. */
    private static final String WORK_MARK = "unfinished-restore";

    private final Disk backup;
    private final Manifest manifest;

    public Restore(Path folder) throws IOException {
        BackupContents contents = BackupContents.read(folder);
        backup = FileDisk.readOnly(folder);
        manifest = contents.manifest();
        for (BackupFile file : contents.files()) {
            file.requireIn(folder);
        }
        manifest.parts().forEach(this::requireOwnImage);
    }

    private void requireOwnImage(Manifest.Part part) {
        Snapshot saved = new ShardFiles(backup, part.shard()).snapshot();
        if (saved.historyEnd() != part.taken().historyEnd() || !part.taken().describes(saved.pieces())) {
            throw new CommandFailure(
                    "the checkpoint of shard " + part.shard() + " is from another backup than the manifest");
        }
    }

    public Manifest manifest() {
        return manifest;
    }

    Placement into(NodeFolders folders) throws IOException {
        folders.check(manifest.placement());
        Path work = folders.beside(".partial");
        if (!Files.exists(work.resolve(WORK_MARK))) {
            Backup.requireNew(work);
            Files.createFile(Files.createDirectories(work).resolve(WORK_MARK));
        }
        try {
            Path draft = work.resolve("draft");
            Folders.delete(draft);
            return folders.write(manifest.placement(), RestoredSettings.of(manifest), backup, draft);
        } finally {
            Folders.delete(work);
        }
    }
}

package pay.tessaly.cli.backup;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.engine.backup.Manifest;

/**
 * What a backup says that it has.
 *
 * @param files none in a backup of release 0.2, which is held to its images and the lengths of its histories alone
 */
record BackupContents(Manifest manifest, List<BackupFile> files) {
    static BackupContents read(Path folder) {
        if (!Files.exists(folder.resolve(Backup.MANIFEST))) {
            throw new CommandFailure(folder + " is not a backup or an archive, or the backup didn't finish");
        }
        Decoder saved = Format.BACKUP.read(FileDisk.readOnly(folder), Backup.MANIFEST);
        if (saved == null) {
            throw new CommandFailure("the backup's manifest is damaged");
        }
        return new BackupContents(
                Manifest.read(saved), saved.remaining() > 0 ? saved.list(BackupFile::read) : List.of());
    }
}

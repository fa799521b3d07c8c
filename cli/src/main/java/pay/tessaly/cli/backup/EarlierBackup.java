package pay.tessaly.cli.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import pay.tessaly.cli.local.CommandFailure;

/**
 * A backup whose sealed segments a new one takes, so that the cluster needn't send them again. A segment's name has the digest of its
 * records, so a file of the same name has the same records. Each is taken as a hard link, and either backup can then be deleted by itself.
 */
final class EarlierBackup {
    private final Path folder;
    private final Map<String, BackupFile> files;
    private final Map<String, BackupFile> taken = new ConcurrentHashMap<>();
    private final Set<Path> changedFolders = ConcurrentHashMap.newKeySet();

    private EarlierBackup(Path folder, Map<String, BackupFile> files) {
        this.folder = folder;
        this.files = files;
    }

    static EarlierBackup none() {
        return new EarlierBackup(Path.of(""), Map.of());
    }

    static EarlierBackup in(Path folder) {
        if (!Files.exists(folder.resolve(Backup.MANIFEST))) {
            throw CommandFailure.misuse("--since must name a finished backup, but " + folder + " has no manifest");
        }
        return new EarlierBackup(
                folder,
                BackupContents.read(folder).files().stream().collect(Collectors.toMap(BackupFile::name, file -> file)));
    }

    /** Returns false if it has no intact file of this name. Each is read first, or damage would pass into every later backup unseen. */
    boolean take(String name, Path into) {
        BackupFile file = files.get(name);
        if (file == null) {
            return false;
        }
        if (!file.isIn(folder)) {
            System.err.println(folder.resolve(name) + " is damaged or missing, so it is copied from the cluster again");
            return false;
        }
        try {
            Path target = into.resolve(name);
            Path parent = Files.createDirectories(requireNonNull(target.getParent()));
            for (Path changed = parent; !changed.equals(into); changed = requireNonNull(changed.getParent())) {
                changedFolders.add(changed);
            }
            linkOrCopy(folder.resolve(name), target);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        taken.put(name, file);
        return true;
    }

    private static void linkOrCopy(Path source, Path target) throws IOException {
        try {
            Files.createLink(target, source);
        } catch (IOException | UnsupportedOperationException _) {
            // It is on another volume, or on one without hard links.
            sync(Files.copy(source, target));
        }
    }

    /** Before the manifest is written, so that a power cut leaves no backup that looks finished and lacks a file. */
    void syncLinks() throws IOException {
        for (Path changed : changedFolders) {
            sync(changed);
        }
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** By name. */
    Map<String, BackupFile> taken() {
        return taken;
    }
}

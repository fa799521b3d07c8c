package pay.tessaly.cluster.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native code and leaves no copy. RocksDB would delete its own on a normal exit, which a node never makes.
 *
 * <p>A process locks a file before it makes the folder of the same name, and holds it until that folder is gone. So a
 * folder whose file can be locked is abandoned, whatever any clock says.
 */
final class RocksLibrary {
    private static final String PREFIX = "tpay-native";
    private static final String FOLDER_SUFFIX = ".d";

    private RocksLibrary() {}

    static void load() {
        try {
            Path lockFile = Files.createTempFile(PREFIX, "");
            try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
                channel.lock();
                Path folder = Files.createDirectory(folderOf(lockFile), OwnerOnly.FOLDER);
                NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            } finally {
                delete(lockFile);
            }
            deleteAbandoned(Path.of(System.getProperty("java.io.tmpdir")));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        RocksDB.loadLibrary();
    }

    /** The copies of processes that were killed while they unpacked it. */
    static void deleteAbandoned(Path temporary) throws IOException {
        try (DirectoryStream<Path> found = Files.newDirectoryStream(temporary, PREFIX + '*')) {
            for (Path lockFile : found) {
                if (Files.isRegularFile(lockFile, LinkOption.NOFOLLOW_LINKS)
                        && Files.isDirectory(folderOf(lockFile), LinkOption.NOFOLLOW_LINKS)
                        && isUnlocked(lockFile)) {
                    delete(lockFile);
                }
            }
        }
    }

    private static boolean isUnlocked(Path lockFile) {
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
            return channel.tryLock() != null;
        } catch (IOException | OverlappingFileLockException _) {
            // It is another user's, gone, or locked by this process.
            return false;
        }
    }

    private static Path folderOf(Path lockFile) {
        return Path.of(lockFile + FOLDER_SUFFIX);
    }

    /** Another node may be deleting it too, so a failure is no error. */
    private static void delete(Path lockFile) {
        Path folder = folderOf(lockFile);
        folder.resolve(Environment.getJniLibraryFileName("rocksdb")).toFile().delete();
        folder.toFile().delete();
        lockFile.toFile().delete();
    }
}

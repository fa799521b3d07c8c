package pay.tessaly.cluster.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/** Loads RocksDB's native code and leaves no copy. RocksDB would delete its own on a normal exit, which a node never makes. */
final class RocksLibrary {
    private static final String PREFIX = "tpay-rocksdb";
    private static final Duration ABANDONED_AFTER = Duration.ofMinutes(1);

    private RocksLibrary() {}

    static void load() {
        try {
            Path scratch = Files.createTempDirectory(PREFIX);
            try {
                NativeLibraryLoader.getInstance().loadLibrary(scratch.toString());
            } finally {
                delete(scratch);
            }
            deleteAbandoned(Path.of(System.getProperty("java.io.tmpdir")));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        RocksDB.loadLibrary();
    }

    /** The copies of processes that were killed while they unpacked it. */
    static void deleteAbandoned(Path temporary) throws IOException {
        long latestMs = Instant.now().minus(ABANDONED_AFTER).toEpochMilli();
        try (DirectoryStream<Path> copies = Files.newDirectoryStream(temporary, PREFIX + '*')) {
            for (Path copy : copies) {
                if (Files.isDirectory(copy, LinkOption.NOFOLLOW_LINKS)
                        && copy.toFile().lastModified() < latestMs) {
                    delete(copy);
                }
            }
        }
    }

    /** It may be another user's, or another node may be deleting it too, so a failure is no error. */
    private static void delete(Path scratch) {
        scratch.resolve(Environment.getJniLibraryFileName("rocksdb")).toFile().delete();
        scratch.toFile().delete();
    }
}

package pay.tessaly.cli.bench;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Folders;

/** The empty folder that a run's data and logs go to. Unless the user named it, it is deleted afterwards. */
record RunFolder(Path path, boolean kept) implements Closeable {
    static RunFolder create(@Nullable Path keep) throws IOException {
        if (keep == null) {
            // Not /tmp, which is often memory: there an fsync costs nothing, and the figures would be false.
            Path parent = Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));
            return new RunFolder(Files.createTempDirectory(parent, "tpay-"), false);
        }
        try (Stream<Path> content = Files.list(Files.createDirectories(keep))) {
            if (content.findAny().isPresent()) {
                throw new CommandFailure("--keep needs a new or empty folder, but " + keep + " has files in it");
            }
        }
        return new RunFolder(keep.toAbsolutePath(), true);
    }

    @Override
    public void close() throws IOException {
        if (!kept) {
            Folders.delete(path);
        }
    }
}

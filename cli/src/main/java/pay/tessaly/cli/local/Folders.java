package pay.tessaly.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes folder trees that no running process is changing. */
public final class Folders {
    private Folders() {}

    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            for (Path path : parentsFirst(folder).reversed()) {
                Files.delete(path);
            }
        }
    }

    /** RocksDB's tables are most of the data and are never rewritten, so they are linked to keep the copy short. */
    static void copy(Path from, Path to) throws IOException {
        for (Path source : parentsFirst(from)) {
            Path target = to.resolve(from.relativize(source));
            if (source.toString().endsWith(".sst")) {
                Files.createLink(target, source);
            } else {
                Files.copy(source, target);
            }
        }
    }

    private static List<Path> parentsFirst(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.toList();
        }
    }
}

package pay.tessaly.cli.bench;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import pay.tessaly.cli.local.Tools;

/** Delays a node's syncs from outside it, with a library that it is started with. It needs {@code cc}. */
record SlowDisk(Path folder) {
    /** Builds the library, and returns the variables that load it. */
    Map<String, String> install(Duration delay) throws IOException {
        Path source = folder.resolve("slow-sync.c");
        Path library = folder.resolve("slow-sync.so");
        try (InputStream text = Objects.requireNonNull(SlowDisk.class.getResourceAsStream("slow-sync.c"))) {
            Files.copy(text, source);
        }
        Tools.run(
                "cc",
                "-shared",
                "-fPIC",
                "-DSWITCH=\"" + switchFile() + "\"",
                "-DDELAY_US=" + delay.toNanos() / 1000,
                "-o",
                library.toString(),
                source.toString());
        return Map.of("LD_PRELOAD", library.toString());
    }

    void begin() throws IOException {
        Files.createFile(switchFile());
    }

    void end() throws IOException {
        Files.deleteIfExists(switchFile());
    }

    private Path switchFile() {
        return folder.resolve("slow-sync.on");
    }
}

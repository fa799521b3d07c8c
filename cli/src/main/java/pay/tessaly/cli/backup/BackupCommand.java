package pay.tessaly.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.NodeAccess;
import pay.tessaly.engine.backup.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Copy a running cluster, as of one moment, into a new folder.")
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private NodeAccess access;

    @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
    private Path folder;

    @Option(
            names = "--since",
            paramLabel = "EARLIER",
            description = "An earlier backup. Its segments are checked and linked, and only new ones are copied.")
    private @Nullable Path since;

    @Override
    public Integer call() throws IOException {
        EarlierBackup earlier = since == null ? EarlierBackup.none() : EarlierBackup.in(since);
        Manifest manifest = new Backup(access.clients(), earlier).into(folder);
        long bytes = 0;
        long sharedBytes = 0;
        for (BackupFile file : BackupContents.read(folder).files()) {
            long size = Files.size(folder.resolve(file.name()));
            bytes += size;
            sharedBytes += earlier.taken().containsKey(file.name()) ? size : 0;
        }
        System.out.printf(
                "Backed up cluster %s as of %s: %d shards, %.1f MB, in %s%n",
                manifest.placement().clusterName(),
                Instant.ofEpochMilli(manifest.takenAtMs()),
                manifest.parts().size(),
                bytes / 1e6,
                folder);
        if (since != null) {
            System.out.printf(
                    "%.1f MB were new, and %.1f MB came from %s%n",
                    (bytes - sharedBytes) / 1e6, sharedBytes / 1e6, since);
        }
        return 0;
    }
}

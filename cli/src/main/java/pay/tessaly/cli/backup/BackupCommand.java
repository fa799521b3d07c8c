package pay.tessaly.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import pay.tessaly.cli.remote.NodeAccess;
import pay.tessaly.engine.backup.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Copy a running cluster, as of one moment, into a new folder.")
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private NodeAccess access;

    @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
    private Path folder;

    @Override
    public Integer call() throws IOException {
        Manifest manifest = new Backup(access.clients()).into(folder);
        long bytes = manifest.parts().stream()
                .mapToLong(part -> part.taken().historyEnd() + part.taken().imageBytes())
                .sum();
        System.out.printf(
                "Backed up cluster %s as of %s: %d shards, %.1f MB, in %s%n",
                manifest.placement().clusterName(),
                Instant.ofEpochMilli(manifest.takenAtMs()),
                manifest.parts().size(),
                bytes / 1e6,
                folder);
        return 0;
    }
}

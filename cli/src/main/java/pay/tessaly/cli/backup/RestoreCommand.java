package pay.tessaly.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.Format;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Check a backup, and make the data folders of a new cluster from it.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BACKUP", description = "A folder from `tpay backup`.")
    private Path backup;

    @Option(
            names = "--into",
            required = true,
            paramLabel = "DIR",
            description = "A new folder. It gets a data folder for each node.")
    private Path folder;

    @Option(
            names = "--node",
            paramLabel = "NAME=HOST:PORT",
            description = "A node and its advertised address; three or more. Default: the nodes in the backup.")
    private Map<String, String> nodes = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        try {
            Restore restore = new Restore(backup);
            Placement placement = restore.into(new NodeFolders(folder, nodes));
            System.out.printf(
                    "Restored cluster %s as of %s.%n",
                    placement.clusterName(),
                    Instant.ofEpochMilli(restore.manifest().takenAtMs()));
            placement
                    .members()
                    .forEach(node -> System.out.printf(
                            "  --name %s --data %s --advertise %s%n",
                            node.name(), folder.resolve(node.name()), node.address()));
        } catch (IllegalArgumentException
                | CorruptException
                | Format.UnknownVersionException
                | UncheckedIOException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
        System.out.println("""
                Start each node on its folder; don't run init. The cluster answers reads, and does nothing else yet.
                Only TPAY_ADMIN_KEY works at first. Run `tpay keys reinstate` and `tpay webhooks reinstate` for those still good.
                The gateway's callbacks are refused until `tpay rotate-webhook-secret` gives their present secret.
                Payout holds are as they were at the backup, so repeat any later one.
                To make it the live cluster, stop every old node for good, and run `tpay promote`.""");
        return 0;
    }
}

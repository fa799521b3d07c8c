package pay.tessaly.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.restore.RestoreException;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.engine.recovery.RecoveryStage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Check an archive or a backup, and make the data folders of a new cluster from it.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SOURCE", description = "The address of an archive, or a folder from `tpay backup`.")
    private String source;

    @Option(
            names = "--into",
            required = true,
            paramLabel = "DIR",
            description = "A new folder, or that of the archive's last drill. It gets a data folder for each node.")
    private Path folder;

    @Option(
            names = "--node",
            paramLabel = "NAME=HOST:PORT",
            description = "A node and its advertised address; three or more. Default: the old nodes.")
    private Map<String, String> nodes = new LinkedHashMap<>();

    @Option(
            names = "--take-over",
            description =
                    "Stop the archive's cluster for good, even if it still runs, so that the new one can be promoted. Without it the restore is a drill, which only reads the archive.")
    private boolean takesOver;

    @Option(
            names = "--cluster",
            paramLabel = "NAME",
            description = "Which cluster, if several keep their archives there.")
    private @Nullable String cluster;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Restore an archive whose newest objects are gone for good. It then needs a backup's recovery.")
    private boolean acceptsLoss;

    @Option(
            names = "--three-replicas",
            description =
                    "Restore a cluster that had five replicas on fewer than five nodes. It then has three for good.")
    private boolean acceptsThree;

    @Override
    public Integer call() throws IOException {
        try {
            NodeFolders folders = new NodeFolders(folder, nodes, acceptsThree);
            if (source.matches("[a-z0-9]+:/.*")) {
                fromArchive(source, folders);
            } else if (holdsArchives(Path.of(source))) {
                fromArchive(Path.of(source).toAbsolutePath().normalize().toString(), folders);
            } else {
                fromBackup(new Restore(Path.of(source)), folders);
            }
        } catch (IllegalArgumentException
                | CorruptException
                | RestoreException
                | Format.UnknownVersionException
                | UncheckedIOException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
        return 0;
    }

    private static boolean holdsArchives(Path folder) {
        String[] inside = folder.toFile().list();
        return inside != null && !Names.clustersIn(List.of(inside)).isEmpty();
    }

    private void fromArchive(String url, NodeFolders folders) throws IOException {
        RestoreFromArchive.Restored restored =
                new RestoreFromArchive(url, cluster, acceptsLoss, folders).restore(takesOver);
        Placement placement = restored.placement();
        if (restored.lacksAfter() != null) {
            System.out.printf("This archive isn't complete, and may lack what came after %s.%n", restored.lacksAfter());
            if (takesOver) {
                explainRecovery(placement, restored.lacksAfter());
                System.out.println(
                        "It takes those changes only after `tpay promote`, since it has no archive until then.");
                System.out.println(
                        "The seal doesn't stop an old node that can't reach the store, so replace the gateways' keys too.");
                return;
            }
        }
        System.out.printf(
                takesOver
                        ? "Restored cluster %s, with all that it had confirmed.%n"
                        : "Restored cluster %s for a drill.%n",
                placement.clusterName());
        listNodes(placement);
        System.out.println(takesOver ? """
                Replace the gateways' keys, unless the old nodes are destroyed.
                Start each node on its folder, with the old nodes' other secrets; don't run init. Then run `tpay promote`.""" : """
                Nodes that are started on these folders answer reads, move no money, and can't be promoted.
                The same command fetches only what is new. Add --take-over to replace the cluster.""");
    }

    private void fromBackup(Restore restore, NodeFolders folders) throws IOException {
        if (takesOver || cluster != null) {
            throw CommandFailure.misuse("--take-over and --cluster are for an archive, and " + source + " is a backup");
        }
        Placement restored = restore.into(folders);
        explainRecovery(restored, Instant.ofEpochMilli(RecoveryStage.backupAtMs(restored)));
    }

    private void explainRecovery(Placement placement, Instant asOf) {
        System.out.printf("Restored cluster %s as of %s.%n", placement.clusterName(), asOf);
        listNodes(placement);
        System.out.println("""
                Start each node on its folder; don't run init. The cluster answers reads, and does nothing else yet.
                Only TPAY_ADMIN_KEY works at first. Run `tpay keys reinstate` and `tpay webhooks reinstate` for those still good.
                The gateway's callbacks are refused until `tpay rotate-webhook-secret` gives their present secret.
                Payout holds are as they were at the backup, so repeat any later one.
                To make it the live cluster, stop every old node for good, and run `tpay promote`.""");
    }

    private void listNodes(Placement placement) {
        placement
                .members()
                .forEach(node -> System.out.printf(
                        "  --name %s --data %s --advertise %s%n",
                        node.name(), folder.resolve(node.name()), node.address()));
    }
}

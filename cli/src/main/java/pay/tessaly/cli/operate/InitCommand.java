package pay.tessaly.cli.operate;

import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.AdminClient.Answer;
import pay.tessaly.cli.local.ArchiveEnabling;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.ShardOptions;
import pay.tessaly.cli.remote.NodeAccess;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Found a cluster on nodes that have joined each other.")
public final class InitCommand implements Callable<Integer> {
    private static final Duration HAND_BACKS = Duration.ofSeconds(8);
    private static final Duration POLL = Duration.ofMillis(200);

    @Mixin
    private NodeAccess access;

    @Option(names = "--nodes", required = true, paramLabel = "N", description = "How many nodes to wait for.")
    private int nodes;

    @Mixin
    private ShardOptions shards;

    @Option(
            names = "--archive",
            paramLabel = "URL",
            description =
                    "A bucket's s3:// address, or a folder that all nodes share. Nothing is confirmed before it is stored there, so a restore"
                            + " loses none of it. Default: no archive.")
    private @Nullable String archive;

    @Option(
            names = "--trailing",
            description = "Let nothing wait for the archive. A restore then loses the last seconds.")
    private boolean trailing;

    @Option(
            names = "--ignore-earlier-cluster",
            description =
                    "Found it although the store or a gateway's account shows an earlier cluster. Any order of that one which is sent"
                            + " again is charged again, so restore a cluster that was lost instead.")
    private boolean ignoresEarlier;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "When to give up. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 600;

    @Override
    public Integer call() throws InterruptedException {
        if (trailing && archive == null) {
            throw CommandFailure.misuse("--trailing needs --archive");
        }
        AdminClient node = access.client();
        String archiveUrl = archive == null ? null : ArchiveEnabling.addressOf(archive);
        Founding founding = new Founding(Duration.ofSeconds(timeoutSeconds), () -> {}, System.out::println);
        Founding.Outcome outcome = founding.init(node, shards.shape(nodes), archiveUrl, ignoresEarlier);
        System.out.println(
                outcome.created()
                        ? "Founded cluster " + outcome.cluster() + "."
                        : "Cluster " + outcome.cluster() + " exists already"
                                + (archive == null ? "; nothing was changed." : "."));
        founding.awaitReady(node);
        if (outcome.created()) {
            awaitPreferredLeaders(node);
        }
        if (archiveUrl != null) {
            enableArchive(ArchiveEnabling.during(founding, node, System.out::println), archiveUrl);
        }
        outcome.survival().describe().ifPresent(System.out::println);
        System.out.println("Every shard is serving.");
        return 0;
    }

    private void enableArchive(ArchiveEnabling enabling, String url) throws InterruptedException {
        try {
            System.out.println(enabling.enable(url, false, trailing).summary());
        } catch (CommandFailure refused) {
            throw new CommandFailure(
                    "the cluster exists, but not with this archive: " + refused.getMessage()
                            + ". Put that right, and run the same command again",
                    refused);
        }
    }

    /** A shard whose first election another replica won changes leaders soon after, and has none for that moment. */
    private static void awaitPreferredLeaders(AdminClient node) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + HAND_BACKS.toNanos();
        while (System.nanoTime() < deadlineNanos) {
            Answer status = node.get("/v1/cluster");
            if (status.isOk() && new ClusterReport(status.json()).isSettled()) {
                return;
            }
            Thread.sleep(POLL);
        }
    }
}

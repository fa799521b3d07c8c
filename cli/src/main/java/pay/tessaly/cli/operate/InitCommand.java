package pay.tessaly.cli.operate;

import java.time.Duration;
import java.util.concurrent.Callable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.AdminClient.Answer;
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

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "When to give up. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 600;

    @Override
    public Integer call() throws InterruptedException {
        AdminClient node = access.client();
        Founding founding = new Founding(Duration.ofSeconds(timeoutSeconds), () -> {}, System.out::println);
        Founding.Outcome outcome = founding.init(node, shards.shape(nodes));
        System.out.println(
                outcome.created()
                        ? "Founded cluster " + outcome.cluster() + "."
                        : "Cluster " + outcome.cluster() + " exists already; nothing was changed.");
        founding.awaitReady(node);
        if (outcome.created()) {
            awaitPreferredLeaders(node);
        }
        outcome.survival().describe().ifPresent(System.out::println);
        System.out.println("Every shard is serving.");
        return 0;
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

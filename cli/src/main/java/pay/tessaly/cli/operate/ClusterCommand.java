package pay.tessaly.cli.operate;

import java.time.Duration;
import java.util.List;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Paths;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "cluster", description = "Look at a cluster, or take a node out of it.")
public final class ClusterCommand extends RemoteCommand {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration STUCK = Duration.ofSeconds(30);

    @Command(
            name = "status",
            description =
                    "List the nodes, and the shards that are unwell or moving. Exits 1 if a shard lacks a leader or a replica.")
    int status() throws InterruptedException {
        ClusterReport report = report();
        if (output.isJson()) {
            output.object(report.json());
        } else {
            report.print(System.out);
        }
        return report.isHealthy() ? 0 : 1;
    }

    @Command(
            name = "drain",
            description = "Move every replica off a node, and wait for that. Interrupting it doesn't stop the moves.")
    int drain(
            @Parameters(paramLabel = "NODE", description = "Its name.") String node,
            @Option(names = "--cancel", description = "Give a drained or removed node its share again.") boolean cancel)
            throws InterruptedException {
        remote().call(cancel ? "DELETE" : "PUT", pathOf(node) + "/drain");
        if (cancel) {
            output.say(report().json(), node + " will be given its share again.");
        } else {
            awaitEmpty(node);
            output.say(report().json(), node + " is drained. It can be stopped or removed.");
        }
        return 0;
    }

    @Command(
            name = "remove",
            description = "Take a node out for good, alive or dead, and wait until its replicas are elsewhere.")
    int remove(@Parameters(paramLabel = "NODE", description = "Its name.") String node) throws InterruptedException {
        remote().call("DELETE", pathOf(node));
        awaitEmpty(node);
        output.say(
                report().json(),
                node + " is removed. It leaves the list once it has stopped, and its data can be deleted.");
        return 0;
    }

    private void awaitEmpty(String node) throws InterruptedException {
        int shown = 0;
        long shownNanos = System.nanoTime();
        while (true) {
            ClusterReport report = report();
            List<JsonNode> left = report.shardsAt(node).toList();
            if (left.isEmpty()) {
                return;
            }
            if (report.nodes()
                    .anyMatch(each -> each.path("name").asString().equals(node)
                            && each.path("state").asString().equals("active"))) {
                throw new CommandFailure("someone has cancelled the drain of " + node);
            }
            boolean stuck = System.nanoTime() - shownNanos > STUCK.toNanos();
            if (left.size() != shown || stuck) {
                System.err.println("Replicas left on " + node + ": " + left.size()
                        + (stuck ? ". " + ClusterReport.describe(left.getFirst()) : ""));
                shown = left.size();
                shownNanos = System.nanoTime();
            }
            Thread.sleep(POLL);
        }
    }

    private static String pathOf(String node) {
        return Paths.path("/v1/cluster/nodes/{}", node);
    }

    private ClusterReport report() throws InterruptedException {
        return new ClusterReport(remote().get("/v1/cluster"));
    }
}

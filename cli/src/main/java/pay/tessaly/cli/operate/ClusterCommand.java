package pay.tessaly.cli.operate;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.ArchiveReport;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Paths;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "cluster",
        description = "Look at a cluster, place its leaders, take a node out of it, or go on without a dead one.")
public final class ClusterCommand extends RemoteCommand {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration FAILOVER = Duration.ofSeconds(2);

    /** Shards that can go on have a leader by then. */
    private static final Duration RESTART = Duration.ofSeconds(5);

    private static final Duration STUCK = Duration.ofSeconds(30);

    @Command(
            name = "status",
            description =
                    "List the nodes, and the shards that are unwell or moving. Exits 1 if a shard lacks a leader or a replica,"
                            + " a shard holds requests back after a restart, two processes hold one name, or a node can't use the archive.")
    int status() throws InterruptedException {
        ClusterReport report = report();
        ArchiveReport archive = new ArchiveReport(remote().find(ArchiveReport.PATH));
        if (output.isJson()) {
            output.object(
                    archive.isOff() ? report.json() : report.json().asObject().set("archive", archive.json()));
        } else {
            report.print(System.out, archive.summary());
        }
        return report.isHealthy() && !report.failsGraveCheck() && !archive.hasProblems() && !archive.needsSpare()
                ? 0
                : 1;
    }

    @Command(
            name = "drain",
            description = "Move every replica off a node, and wait for that. Interrupting it doesn't stop the moves.")
    int drain(
            @Parameters(paramLabel = "NODE", description = "Its name.") String node,
            @Option(names = "--cancel", description = "Give a drained or removed node its share again.") boolean cancel)
            throws InterruptedException {
        requireMajorities(report(), node);
        remote().call(cancel ? "DELETE" : "PUT", pathOf(node) + "/drain");
        if (cancel) {
            output.say(reportAfterChange().json(), node + " will be given its share again.");
        } else {
            awaitEmpty(node);
            output.say(reportAfterChange().json(), node + " is drained. It can be stopped or removed.");
        }
        return 0;
    }

    @Command(
            name = "remove",
            description = {
                "Take a node out for good, alive or dead, and wait until its replicas are elsewhere.",
                "Shards that have stopped to wait for it go on as after start-without. " + Outage.RISK
            })
    int remove(@Parameters(paramLabel = "NODE", description = "Its name.") String node) throws InterruptedException {
        if (staysStoppedWithout(node)) {
            List<String> awaited = forceStart(node);
            if (!awaited.isEmpty()) {
                throw CommandFailure.unsettled(stillWaiting(node, awaited) + " Then run this command again.");
            }
        }
        requireMajorities(report(), node);
        remote().call("DELETE", pathOf(node));
        awaitEmpty(node);
        output.say(
                reportAfterChange().json(),
                node + " is removed. It leaves the list once it has stopped, and its data can be deleted.");
        return 0;
    }

    @Command(
            name = "start-without",
            description = "Let the shards that wait for a dead node go on without it. " + Outage.RISK)
    int startWithout(@Parameters(paramLabel = "NODE", description = "The dead node's name.") String node)
            throws InterruptedException {
        List<String> awaited = forceStart(node);
        output.say(
                report().json(),
                (awaited.isEmpty() ? "Every shard of " + node + " has a leader." : stillWaiting(node, awaited))
                        + " Remove " + node + ", or move its data folder aside and start it on an empty one.");
        return 0;
    }

    @Command(name = "leader-zone", description = "Keep the leaders in the first of these zones whose nodes are well.")
    int leaderZone(
            @Parameters(paramLabel = "ZONE", arity = "0..*", description = "A node's --zone.") @Nullable
                    List<String> zones,
            @Option(names = "--clear", description = "Spread them over all zones again.") boolean clear)
            throws InterruptedException {
        if ((zones == null) != clear) {
            throw CommandFailure.misuse("give either a zone or --clear");
        }
        String path = "/v1/cluster/leader-zone";
        if (zones == null) {
            output.say(remote().call("DELETE", path), "Leaders will spread over all zones.");
        } else {
            List<String> fallbacks = zones.size() > 1 ? zones.subList(1, zones.size()) : null;
            output.say(
                    remote().put(path, Remote.fields("zone", zones.getFirst(), "fallback_zones", fallbacks)),
                    "Leaders will move to " + String.join(", or else to ", zones) + ".");
        }
        return 0;
    }

    @Command(
            name = "confirm-time",
            description = "Say what time it is, so that the cluster follows a large step of its machines' clocks.")
    int confirmTime(
            @Parameters(paramLabel = "TIME", description = "From a clock that you trust, as in 2026-12-31T09:30:00Z.")
                    String now)
            throws InterruptedException {
        output.say(
                remote().put("/v1/cluster/time", Remote.fields("now", now)),
                "The cluster will follow its machines' clocks once their step has lasted for a minute.");
        return 0;
    }

    @Command(name = "split", description = "Split the checkout shards into a fixed number. They can't be merged again.")
    int split(
            @Parameters(
                            paramLabel = "COUNT",
                            arity = "0..1",
                            defaultValue = "0",
                            description = "How many there are to be.")
                    int count,
            @Option(names = "--auto", description = "Let them split as nodes join.") boolean auto)
            throws InterruptedException {
        if ((count == 0) != auto) {
            throw CommandFailure.misuse("give either a count or --auto");
        }
        String path = "/v1/cluster/checkout-shards";
        output.say(
                auto ? remote().call("DELETE", path) : remote().put(path, Remote.fields("count", count)),
                auto
                        ? "Checkout shards will split as nodes join."
                        : "There will be " + count + " checkout shards. `tpay cluster status` shows the splits.");
        return 0;
    }

    /** A node that has only just died leaves its shards without a leader for a moment, which needs nobody's word. */
    private boolean staysStoppedWithout(String node) throws InterruptedException {
        if (!new Outage(report()).waitsFor(node)) {
            return false;
        }
        Thread.sleep(FAILOVER);
        return new Outage(report()).waitsFor(node);
    }

    private static String stillWaiting(String node, List<String> awaited) {
        return "The shards no longer wait for %s, but some still do for %s. Start that node, or run `tpay cluster start-without %s`."
                .formatted(node, String.join(" or ", awaited), awaited.getFirst());
    }

    /**
     * The order reaches only the replicas that are running, so it is repeated for those that were still loading. Once it has been
     * given, nothing that follows is a refusal.
     *
     * @return the other dead nodes that its shards still wait for
     */
    private List<String> forceStart(String node) throws InterruptedException {
        requireMajorities(report(), node);
        String path = pathOf(node) + "/start-without";
        if (!remote().call("POST", path).path("shards").isEmpty()) {
            System.err.println("Warning: shards go on without " + node + ". " + Outage.RISK);
        }
        long startNanos = System.nanoTime();
        while (true) {
            Thread.sleep(FAILOVER);
            ClusterReport report = report();
            Outage outage = new Outage(report);
            if (!outage.hasStopped(node)) {
                return List.of();
            }
            long waitedNanos = System.nanoTime() - startNanos;
            if (outage.blocks(node) || waitedNanos > STUCK.toNanos()) {
                throw CommandFailure.unsettled(
                        "The order to go on without " + node + " stands, but:\n" + String.join("\n", outage.advice()));
            }
            if (outage.waitsFor(node)) {
                remote().call("POST", path);
            }
            List<String> awaited = outage.othersAwaitedBeside(node);
            if (!awaited.isEmpty() && waitedNanos > RESTART.toNanos()) {
                return awaited;
            }
        }
    }

    private static void requireMajorities(ClusterReport report, String node) {
        Outage outage = new Outage(report);
        if (outage.blocks(node)) {
            throw failure(outage);
        }
    }

    private static CommandFailure failure(Outage outage) {
        return new CommandFailure(String.join("\n", outage.advice()));
    }

    private void awaitEmpty(String node) throws InterruptedException {
        int shown = 0;
        boolean wasStopped = false;
        long shownNanos = System.nanoTime();
        while (true) {
            ClusterReport report = reportAfterChange();
            List<JsonNode> left = report.shardsAt(node).toList();
            if (left.isEmpty()) {
                return;
            }
            requireMajorities(report, node);
            if (report.json().path("from_directory").asBoolean(true)
                    && report.nodes()
                            .anyMatch(each -> each.path("name").asString().equals(node)
                                    && each.path("state").asString().equals("active"))) {
                throw new CommandFailure("someone has cancelled the drain of " + node);
            }
            boolean stuck = System.nanoTime() - shownNanos > STUCK.toNanos();
            if (stuck && wasStopped && new Outage(report).hasStopped(node)) {
                throw failure(new Outage(report));
            }
            if (left.size() != shown || stuck) {
                wasStopped = new Outage(report).hasStopped(node);
                System.err.println("Replicas left on " + node + ": " + left.size()
                        + (stuck ? ". " + ClusterReport.describe(left.getFirst()) + nodesDown(report) : ""));
                shown = left.size();
                shownNanos = System.nanoTime();
            }
            Thread.sleep(POLL);
        }
    }

    private static String nodesDown(ClusterReport report) {
        List<String> down = report.nodes()
                .filter(each -> !each.path("alive").asBoolean())
                .map(each -> each.path("name").asString())
                .toList();
        return down.isEmpty()
                ? ""
                : ". Moves may be waiting for nodes that are down: " + String.join(", ", down)
                        + ". Start them again, or add a node";
    }

    private static String pathOf(String node) {
        return Paths.path("/v1/cluster/nodes/{}", node);
    }

    private ClusterReport reportAfterChange() throws InterruptedException {
        try {
            return report();
        } catch (CommandFailure unreadable) {
            throw CommandFailure.unsettled("the change is saved, and goes on, but can't be followed: "
                    + unreadable.getMessage() + ". Run the same command again");
        }
    }

    private ClusterReport report() throws InterruptedException {
        return ClusterReport.fetch(remote());
    }
}

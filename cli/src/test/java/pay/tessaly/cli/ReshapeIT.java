package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.cli.operate.ClusterReport;

/** What an operator does to a cluster's nodes, under load and with an audit. */
@Alone
class ReshapeIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Secrets secrets = Secrets.fresh();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void growsRestartsAndShrinksWhileServing() throws Exception {
        var spec = new LocalCluster.Spec(
                folder, new Founding.Shape(3, 5, 5), Ports.random(5), secrets, null, Duration.ofHours(24), false);
        try (LocalCluster cluster = new LocalCluster(spec)) {
            cluster.start();
            LocalNode first = cluster.nodes().get(0);
            assertThat(run(first, 1, "drain", "n1")).contains("add a node first");
            String urls = cluster.nodeUrls().stream().map(URI::toString).collect(Collectors.joining(","));
            try (Tpay load = Tpay.start(
                    folder,
                    secrets.environment(),
                    "load",
                    Tpay.workload("reshape"),
                    "--base=100",
                    "--url=" + urls,
                    "--gateway=" + cluster.gatewayUrl())) {
                cluster.join();
                cluster.join();
                await(
                        cluster,
                        report -> report.isSettled()
                                && report.shardsAt("n4").count() >= 6
                                && report.shardsAt("n5").count() >= 6);

                for (LocalNode node : cluster.nodes().subList(1, 3)) {
                    node.process().terminate();
                    node.process().start();
                    new Founding(PATIENCE, () -> {}, _ -> {}).awaitReady(cluster.admin(node));
                }

                cluster.nodes().getLast().process().kill();
                assertThat(run(first, 0, "remove", "n5")).contains("n5 is removed");
                assertThat(run(first, 0, "drain", "n1")).contains("n1 is drained");
                await(cluster, report -> report.isHealthy() && report.nodes().count() == 4);
                eventually(() -> assertThat(run(first, 0, "status"))
                        .containsPattern("n1 .* draining +0 +0")
                        .containsPattern("n4 .* active +11 "));
                eventually(() -> assertThat(first.data().resolve("shards")).isEmptyDirectory());
                assertThat(load.expectExit(0)).contains("PASS");
            }
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    private String run(LocalNode at, int status, String... arguments) throws Exception {
        String[] all = Stream.of(List.of("cluster"), List.of(arguments), List.of("--url=" + at.url()))
                .flatMap(List::stream)
                .toArray(String[]::new);
        try (Tpay command = Tpay.start(folder, secrets.environment(), all)) {
            return command.expectExit(status);
        }
    }

    private static void await(LocalCluster cluster, Predicate<ClusterReport> condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            AdminClient.Answer answer =
                    cluster.admin(cluster.nodes().getFirst()).get("/v1/cluster");
            if (answer.isOk() && condition.test(new ClusterReport(answer.json()))) {
                return;
            }
            assertThat(System.nanoTime()).as(answer.text()).isLessThan(deadlineNanos);
            Thread.sleep(200);
        }
    }
}

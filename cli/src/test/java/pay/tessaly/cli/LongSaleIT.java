package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;

/** A sale in rounds, whose funds stay pending, on padded indexes and at a gateway that forgets. */
@Alone
class LongSaleIT {
    private static final String ROUND = """
            {"name": "round", "seed": 5, "duration_s": 10, "arrival": [{"at_s": 0, "rate": 1}],
             "sellers": {"count": 200, "zipf_s": 0.8}, "cart_sizes": {"4": 1},
             "amount": {"median_minor": 2500, "sigma": 0.9}, "currencies": {"USD": 1},
             "client": {"status_reads_per_checkout": 1, "balance_reads_per_checkout": 0.1,
                        "payouts_per_checkout": 0.05, "refunds_per_checkout": 0.05,
                        "realism": {"uuids": true, "deferred": 0.6, "deferred_for_s": 1209600, "stored_key": true}},
             "gateway": [{"at_s": 0, "latency_ms": {"p50": 30, "p99": 150}, "decline_auth": 0.1}],
             "pass": {"audit_clean": true, "final_within_s": 60}}
            """;

    private final Secrets secrets = Secrets.fresh();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void everyRoundIsAuditedAndTheClusterNeedsNothingThatTheGatewayHasForgotten() throws Exception {
        var spec = new LocalCluster.Spec(
                folder, new Founding.Shape(3, 2, 2), Ports.random(3), secrets, null, Duration.ofHours(24), false);
        try (LocalCluster cluster = new LocalCluster(spec)) {
            cluster.start();
            String urls =
                    "--url=" + cluster.nodeUrls().stream().map(URI::toString).collect(Collectors.joining(","));
            LocalNode aged = cluster.nodes().getFirst();
            try (Tpay early = Tpay.start(folder, "age", aged.data().toString(), "--checkouts=100000")) {
                assertThat(early.expectExit(1)).contains("stop its node first");
            }
            restart(cluster, aged, "age", aged.data().toString(), "--checkouts=100000");
            Path workload = Files.writeString(folder.resolve("round.json"), ROUND);

            assertThat(run(
                            "load",
                            workload.toString(),
                            "--base=150",
                            "--rounds=3",
                            urls,
                            "--gateway=" + cluster.gatewayUrl()))
                    .containsPattern("(?m)^ +3 .* PASS\\n.* are padded: up to 130,000 keys .*\\nPASS$");
            assertThat(statusOfFirstRows(cluster.gatewayUrl())).isEqualTo(410);

            restart(cluster, aged, "age", aged.data().toString(), "--checkouts=0");
            eventually(() -> run("verify", urls));
            eventually(() -> run("reconcile", urls));
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    /** Runs a command while the node is stopped. */
    private void restart(LocalCluster cluster, LocalNode node, String... command) throws Exception {
        node.process().terminate();
        run(command);
        node.process().start();
        new Founding(Duration.ofMinutes(2), () -> {}, _ -> {}).awaitReady(cluster.admin(node));
    }

    private int statusOfFirstRows(URI gateway) throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return http.send(
                            HttpRequest.newBuilder(gateway.resolve("/v1/settlements?after=0"))
                                    .header("authorization", "Bearer " + secrets.gatewayKey())
                                    .build(),
                            HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }

    private String run(String... arguments) throws Exception {
        try (Tpay command = Tpay.start(folder, secrets.environment(), arguments)) {
            return command.expectExit(0);
        }
    }
}

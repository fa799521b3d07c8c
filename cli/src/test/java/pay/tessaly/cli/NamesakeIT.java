package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Ports;

/** Two processes run under one node's name. */
class NamesakeIT {
    private static final int DISMISSED = 78;

    @TempDir
    Path folder;

    @Test
    void theStatusNamesBothAndTheOneThatLostExits() throws Exception {
        try (SmallCluster cluster = new SmallCluster(folder)) {
            cluster.complete(1, "before");
            int port = Ports.random(1).nodeUrls().getFirst().getPort();

            // The status has it only for some seconds around its exit, so it is started again, as by a supervisor.
            eventually(() -> {
                try (Tpay second = namesake(cluster, port)) {
                    String status;
                    boolean wasAlive;
                    do {
                        wasAlive = second.process().isAlive();
                        status = status(cluster);
                    } while (wasAlive && !status.contains("two processes"));
                    assertThat(second.expectExit(DISMISSED)).contains("another live node of this cluster is named n3");
                    assertThat(status).startsWith("1 ").contains("two processes hold this name", ":" + (port + 100));
                }
            });
            assertThat(cluster.processes.crashes()).isEmpty();

            cluster.node(3).process().pause();
            try (Tpay replacement = namesake(cluster, port)) {
                var api = new AdminClient(URI.create("http://127.0.0.1:" + port), cluster.secrets.adminKey());
                eventually(() -> {
                    AdminClient.Answer ready = api.get("/readyz");
                    assertThat(ready.isOk())
                            .as("the replacement is ready: %s%n%s", ready.text(), Files.readString(replacement.log()))
                            .isTrue();
                });
                cluster.node(3).process().resume();

                eventually(() -> assertThat(cluster.processes.crashes())
                        .singleElement()
                        .asString()
                        .contains("status " + DISMISSED));
                cluster.awaitLog(3, "another live node of this cluster is named n3");
                eventually(() -> assertThat(status(cluster)).startsWith("0 "));
                assertThat(replacement.process().isAlive()).isTrue();
                assertThat(cluster.read(1, "/v1/checkouts/before").toString()).contains("completed");
            }
        }
    }

    private Tpay namesake(SmallCluster cluster, int port) throws Exception {
        return cluster.run("n3", folder.resolve("second"), port, cluster.secrets.clusterSecret());
    }

    /** Its exit status, and then what it printed. */
    private String status(SmallCluster cluster) throws Exception {
        Map<String, String> environment =
                Map.of("TPAY_URL", cluster.node(1).url().toString(), "TPAY_KEY", cluster.secrets.adminKey());
        try (Tpay tpay = Tpay.start(folder, environment, "cluster", "status")) {
            return tpay.process().waitFor() + " " + Files.readString(tpay.log());
        }
    }
}

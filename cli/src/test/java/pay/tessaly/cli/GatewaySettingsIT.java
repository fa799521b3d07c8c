package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.gatewaysimulator.GatewayControl;

/** A node that is told something else about the gateway than the founder was. */
@Alone
class GatewaySettingsIT {
    @Test
    void aNewAddressMustBeTheOldGatewayAndTheShortestKeyLifetimeCounts(@TempDir Path folder) throws Exception {
        try (SmallCluster cluster = new SmallCluster(folder)) {
            cluster.complete(1, "first");
            LocalNode node = cluster.node(3);
            node.process().kill();
            refuseAnotherGateway(cluster, node);

            URI renamed = URI.create(
                    "http://localhost:" + cluster.processes.gatewayUrl().getPort());
            try (Tpay restarted = cluster.runAt(renamed, node, "--gateway-key-ttl=15m")) {
                awaitCallOfThirdNode(cluster, restarted);
                cluster.node(2).process().kill();
                cluster.node(2).process().start();
                cluster.awaitLog(2, "this one uses 900 s too");
                restarted.process().destroyForcibly();
            }
        }
    }

    /** It needs a shard to lead. A node that is slower than its peers gets none, and is unready meanwhile, so that time doesn't count. */
    private static void awaitCallOfThirdNode(SmallCluster cluster, Tpay third) throws Exception {
        for (int sale = 0; sale < 120; sale++) {
            cluster.awaitReady(3);
            cluster.complete(1, "c" + sale);
            if (cluster.api(3).get("/metrics").text().matches("(?s).*calls_total\\{result=\"succeeded\"} [1-9].*")) {
                return;
            }
            Thread.sleep(400);
        }
        throw new AssertionError("n3 never called its gateway, and logged:\n" + Files.readString(third.log()));
    }

    private static void refuseAnotherGateway(SmallCluster cluster, LocalNode node) throws Exception {
        String address = "127.0.0.1:" + Ports.random(1).nodeUrls().getFirst().getPort();
        URI url = URI.create("http://" + address);
        String key = cluster.secrets.gatewayKey();
        Map<String, String> secrets =
                Map.of("TPAY_GATEWAY_KEY", key, "TPAY_WEBHOOK_SECRET", cluster.secrets.webhookSecret());
        try (Tpay other = Tpay.start(cluster.folder, secrets, "gateway", "--listen=" + address);
                GatewayControl record = new GatewayControl(url, key)) {
            SmallCluster.await(
                    "the other gateway serves",
                    () -> new AdminClient(url, key).get("/v1/settlements").isOk());
            try (Tpay misled = cluster.runAt(url, node)) {
                SmallCluster.await(
                        "n3 says why it isn't ready",
                        () -> cluster.api(3).get("/readyz").text().contains("serves the account"));
                for (int number = 0; number < 10; number++) {
                    cluster.complete(1, "beside-the-misled-" + number);
                }
                assertThat(cluster.api(3).get("/readyz").isOk()).isFalse();
                misled.process().destroyForcibly().waitFor();
            }
            record.dump(operation -> assertThat(operation).isNull());
            other.process().destroyForcibly();
        }
    }
}

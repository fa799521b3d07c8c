package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.answerTo;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Ports;

/** A cluster behind the HAProxy example, with HAProxy speaking only HTTP/1.1 in front of its gateway too. */
class ProxyIT {
    private static final String CART = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "legs": [{"seller": "s", "amount": 100}]}""";

    private static final String BEFORE_GATEWAY = """
            listen gateway
                bind 127.0.0.1:%d
                option disable-h2-upgrade
                server card %s
            """;

    @Test
    void aRollingRestartBehindProxiesFailsNoCheckout(@TempDir Path folder) throws Exception {
        List<Tpay> restarted = new ArrayList<>();
        Ports ports = Ports.random(2);
        URI gateway =
                URI.create("http://127.0.0.1:" + ports.nodeUrls().getLast().getPort());
        try (SmallCluster cluster = new SmallCluster(folder);
                Tpay _ = haproxy(cluster, ports.nodeUrls().getFirst().getPort(), gateway.getPort())) {
            var shop = new AdminClient(
                    URI.create("http://127.0.0.1:" + ports.nodeUrls().getFirst().getPort()),
                    cluster.secrets.adminKey());
            SmallCluster.await("HAProxy serves", () -> shop.get("/readyz").isOk());
            for (String probe : List.of("HEAD /readyz", "HEAD /healthz", "OPTIONS /", "OPTIONS /readyz")) {
                assertThat(shop.send(probe.split(" ")[0], probe.split(" ")[1], "")
                                .status())
                        .as(probe)
                        .isEqualTo(200);
            }
            assertThat(shop.send("DELETE", "/v1/checkouts/c", "").header("allow"))
                    .isEqualTo("GET, HEAD, PUT");

            var restarts = CompletableFuture.runAsync(() -> restartEach(cluster, gateway, restarted));
            int sold = 0;
            while (!restarts.isDone()) {
                sell(shop, sold++);
            }
            restarts.join();
            sell(shop, sold++);

            assertThat(answerTo(() -> shop.get("/v1/accounts/seller:s:payable?currency=USD"))
                            .json()
                            .path("balance")
                            .asLong())
                    .isEqualTo(100L * sold);
        } finally {
            restarted.forEach(Tpay::close);
        }
    }

    /** The node's own retriable errors are in the contract. The proxy's are not: it should have had a node to ask. */
    private static void sell(AdminClient shop, int number) throws Exception {
        SmallCluster.await("checkout " + number + " completes", () -> {
            AdminClient.Answer answer = shop.send("PUT", "/v1/checkouts/c-" + number + "?wait=5", CART);
            assertThat(answer.header("content-type"))
                    .as("%d %s", answer.status(), answer.text())
                    .endsWith("json");
            return answer.json().path("status").asString("").equals("completed");
        });
    }

    private static void restartEach(SmallCluster cluster, URI gateway, List<Tpay> restarted) {
        try {
            for (int node = 1; node <= 3; node++) {
                cluster.node(node).process().terminate();
                restarted.add(cluster.runAt(gateway, cluster.node(node)));
                cluster.awaitReady(node);
            }
        } catch (Exception failure) {
            throw new AssertionError(failure);
        }
    }

    /** The example, with this cluster's addresses and without TLS. */
    private static Tpay haproxy(SmallCluster cluster, int port, int gatewayPort) throws IOException {
        String config = Files.readString(Path.of(Tpay.inCheckout("deploy/haproxy.cfg")))
                .replaceAll("bind :443.*", "bind 127.0.0.1:" + port)
                .replaceAll(" ssl ca-file.*", " proto h2");
        for (int node = 1; node <= 3; node++) {
            config = config.replace(
                    "10.0.0." + node + ":7101", cluster.node(node).url().getAuthority());
        }
        Path file = cluster.folder.resolve("haproxy.cfg");
        Files.writeString(
                file,
                config
                        + BEFORE_GATEWAY.formatted(
                                gatewayPort, cluster.processes.gatewayUrl().getAuthority()));
        return Tpay.startProgram("haproxy", cluster.folder, Map.of(), "-db", "-f", file.toString());
    }
}

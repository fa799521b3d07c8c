package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.answerTo;
import static pay.tessaly.cli.Patience.eventually;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import tools.jackson.databind.JsonNode;

/** Three real nodes with three shards of each kind, and the steps that fault tests share. */
final class SmallCluster implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String CART = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "legs": [{"seller": "%s", "amount": 100}]}""";

    final Secrets secrets = Secrets.fresh();
    final Path folder;
    final LocalCluster processes;

    SmallCluster(Path folder) throws IOException, InterruptedException {
        this(folder, Map.of());
    }

    /** @param variables for each node */
    SmallCluster(Path folder, Map<String, String> variables) throws IOException, InterruptedException {
        Map<String, String> environment = new HashMap<>(variables);
        environment.put("TPAY_JAVA_OPTS", "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1");
        this.folder = folder;
        processes = new LocalCluster(
                new LocalCluster.Spec(
                        folder,
                        new Founding.Shape(3, 3, 3),
                        Ports.random(3),
                        secrets,
                        null,
                        Duration.ofHours(24),
                        false),
                false,
                environment);
        processes.start();
    }

    LocalNode node(int number) {
        return processes.nodes().get(number - 1);
    }

    AdminClient api(int number) {
        return processes.admin(node(number));
    }

    AdminClient gateway() {
        return new AdminClient(processes.gatewayUrl(), secrets.gatewayKey());
    }

    AdminClient.Answer checkOut(int node, String id, String query) throws InterruptedException {
        return api(node).send("PUT", "/v1/checkouts/" + id + query, CART.formatted("seller-" + id));
    }

    void complete(int node, String id) throws Exception {
        await(
                id + " completes",
                () -> checkOut(node, id, "?wait=5")
                        .json()
                        .path("status")
                        .asString("")
                        .equals("completed"));
    }

    /** The body of a 200. */
    JsonNode read(int node, String path) throws InterruptedException {
        AdminClient.Answer answer = answerTo(() -> api(node).get(path));
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        return answer.json();
    }

    /** Other refusals may come first, but the checkout must never be taken. */
    void awaitRefusal(int node, String id, int status, String cause) throws Exception {
        await(id + " gets " + status + " for " + cause, () -> {
            AdminClient.Answer answer = checkOut(node, id, "");
            assertThat(answer.isRetriable()).as(answer.text()).isTrue();
            return answer.status() == status && answer.detail().contains(cause);
        });
    }

    void awaitReady(int node) throws Exception {
        eventually(() -> {
            AdminClient.Answer answer = api(node).get("/readyz");
            assertThat(answer.isOk())
                    .as("n%d is ready: %s. Crashes: %s", node, answer.text(), processes.crashes())
                    .isTrue();
        });
    }

    /** A node is ready as soon as it can pass requests on, which may be before it has copied its six shards. */
    void awaitCurrent(int node) throws Exception {
        awaitReady(node);
        eventually(() -> assertThat(replicas(node))
                .map(replica -> replica.path("state").asString())
                .hasSize(6)
                .containsOnly("current"));
    }

    void killNodes() {
        processes.nodes().forEach(node -> node.process().kill());
    }

    /** Starts the killed nodes on the folders that a restore has made. */
    void restartOn(Path restored) throws Exception {
        for (LocalNode node : processes.nodes()) {
            Folders.delete(node.data());
            Files.move(restored.resolve(node.name()), node.data());
            node.process().start();
        }
        for (int node = 1; node <= 3; node++) {
            awaitReady(node);
        }
    }

    String promote(Map<String, String> environment) throws Exception {
        return Tpay.start(folder, environment, "promote").expectExit(0);
    }

    /** The node's replicas, without the directory's. */
    List<JsonNode> replicas(int node) throws InterruptedException {
        return api(node)
                .get("/v1/node")
                .json()
                .path("replicas")
                .valueStream()
                .filter(replica -> replica.path("shard").asInt() > 0)
                .toList();
    }

    void awaitLog(int node, String text) throws Exception {
        await(
                "n" + node + " logs " + text,
                () -> Files.readString(folder.resolve("n" + node + ".log")).contains(text));
    }

    /** Starts a node by hand, with the first node as its seed. */
    Tpay run(String name, Path data, int httpPort, String clusterSecret, String... more) throws IOException {
        return run(processes.gatewayUrl(), name, data, httpPort, clusterSecret, more);
    }

    /** Starts one of the cluster's nodes by hand, with this address for its gateway. */
    Tpay runAt(URI gateway, LocalNode node, String... more) throws IOException {
        return run(gateway, node.name(), node.data(), node.url().getPort(), secrets.clusterSecret(), more);
    }

    private Tpay run(URI gateway, String name, Path data, int httpPort, String clusterSecret, String... more)
            throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "node",
                "--name=" + name,
                "--data=" + data,
                "--http=127.0.0.1:" + httpPort,
                "--listen=127.0.0.1:" + (httpPort + 100),
                "--join=127.0.0.1:" + (node(1).url().getPort() + 100),
                "--gateway=" + gateway));
        arguments.addAll(List.of(more));
        Map<String, String> environment = Map.of(
                "TPAY_JAVA_OPTS", "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1",
                "TPAY_ADMIN_KEY", secrets.adminKey(),
                "TPAY_CLUSTER_SECRET", clusterSecret,
                "TPAY_GATEWAY_KEY", secrets.gatewayKey(),
                "TPAY_WEBHOOK_SECRET", secrets.webhookSecret());
        return Tpay.start(folder, environment, arguments.toArray(String[]::new));
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            assertThat(System.nanoTime() < deadlineNanos)
                    .as("%s within %s", what, PATIENCE)
                    .isTrue();
            Thread.sleep(50);
        }
    }

    @Override
    public void close() throws IOException {
        processes.close();
    }
}

package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;

/** Whole clusters whose hosts have names that {@link java.net.URI} doesn't see. A hosts file makes them all this machine. */
class HostNamesIT {
    private static final String BUY = "checkout create o --shopper u --currency USD --token tok --leg s:100";

    private final Ports ports = Ports.random(6);
    private final Map<String, String> environment =
            new HashMap<>(Secrets.fresh().environment());
    private final List<Tpay> running = new ArrayList<>();

    @TempDir
    private Path folder;

    @BeforeEach
    void nameTheHosts() throws IOException {
        Path hosts = Files.writeString(
                folder.resolve("hosts"),
                "127.0.0.1 localhost pay_node card_gateway shop_web xn--bcher-kva.test xn--bcher-kva.test.\n");
        environment.put("TPAY_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts);
        // As a secret comes from a file.
        List.of("TPAY_ADMIN_KEY", "TPAY_WEBHOOK_SECRET").forEach(name -> environment.merge(name, "\n", String::concat));
    }

    @AfterEach
    void stop() {
        running.forEach(Tpay::close);
    }

    private String tpay(int status, String line) throws IOException, InterruptedException {
        return Tpay.start(folder, environment, line.split(" ")).expectExit(status);
    }

    private int port(int index) {
        return ports.nodeUrls().get(index).getPort();
    }

    private String node(int number, String host) {
        return "node --name n%d --data n%d --http %s:%d --listen %s:%d --join %s:%d --gateway HTTP://card_gateway:%d"
                .formatted(number, number, host, port(number), host, port(3 + number), host, port(3), ports.first());
    }

    private void found(String host, String url, String moreFlags) throws IOException, InterruptedException {
        Map<String, String> ofGateway = new HashMap<>(environment);
        ofGateway.replaceAll((_, value) -> value.strip());
        running.add(Tpay.start(folder, ofGateway, "gateway", "--listen", "127.0.0.1:" + ports.first()));
        for (int number = 0; number < 3; number++) {
            running.add(Tpay.start(folder, environment, (node(number, host) + moreFlags).split(" ")));
        }
        environment.put("TPAY_URL", url + ':' + port(0));
        tpay(0, "init --nodes 3");
    }

    @Test
    void namesWithUnderscoresServeNodesGatewaysWebhooksAndCommands() throws Exception {
        CompletableFuture<String> called = new CompletableFuture<>();
        HttpServer shop = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        shop.createContext("/", exchange -> {
            called.complete(exchange.getRequestHeaders().getFirst("host") + exchange.getRequestURI());
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
        });
        shop.start();
        try {
            found("pay_node", "HTTP://pay_node", "");
            String hook = "shop_web:" + shop.getAddress().getPort();
            tpay(0, "webhooks add shop http://" + hook + "/für");

            assertThat(tpay(0, BUY)).contains("completed");

            SmallCluster.await("the shop is called", called::isDone);
            assertThat(called).isCompletedWithValue(hook + "/f%C3%BCr");
        } finally {
            shop.stop(0);
        }
    }

    @Test
    void anInternationalNameWithItsLastDotServesWithTls() throws Exception {
        tpay(0, "certs --dir certs n=bücher.test.");
        environment.put("TPAY_CA", folder.resolve("certs/ca.crt").toString());

        found("Bücher.test.", "https://bücher.test.", " --tls certs/n");

        assertThat(tpay(0, BUY)).contains("completed");
    }

    @Test
    void aRefusalNamesItsCause() throws Exception {
        assertThat(tpay(2, "payout create s p --currency USD --amount 12.50")).contains("minor units");
        assertThat(tpay(2, "reconcile --from 2027-01-01T00:00")).contains("needs Z or an offset");
        assertThat(tpay(2, "events --parts 2")).contains("go together");
        assertThat(tpay(2, "reconcile --gateway nope")).contains("describe a FILE");
        assertThat(tpay(2, "certs --dir certs n=pay_node")).contains("underscore");
        assertThat(tpay(2, "certs --dir certs n=pay.test:443")).contains("no port");
        assertThat(tpay(1, node(0, "pay_node") + " --tls certs/n")).contains("--listen", "underscore");
        assertThat(tpay(1, node(0, "::1"))).contains("needs brackets");
        assertThat(tpay(1, node(0, "[::0]"))).contains("set --advertise");
        assertThat(tpay(1, node(0, "localhost") + ",http://me:secret@localhost"))
                .contains("--gateway must have no user name")
                .doesNotContain("secret");
        assertThat(tpay(1, node(0, "localhost") + ",http://mistyped")).contains("is unknown");
    }
}

package pay.tessaly.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.client.Connection;
import pay.tessaly.client.Retries;
import tools.jackson.databind.json.JsonMapper;

class ClusterReportTest {
    private static final String STATUS = """
            {"from_directory": %s, "nodes": [{"alive": true}, {"alive": %<s}, {"alive": %<s}]}""";

    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void aNodeThatIsCutOffIsPassedOver() throws Exception {
        Remote remote = remote(node(false), node(true));
        for (int call = 0; call < 4; call++) {
            assertThat(ClusterReport.fetch(remote).nodes())
                    .allMatch(node -> node.path("alive").asBoolean());
        }
    }

    @Test
    void theLastNodeIsBelieved() throws Exception {
        assertThat(ClusterReport.fetch(remote(node(false))).nodes())
                .filteredOn(node -> node.path("alive").asBoolean())
                .hasSize(1);
    }

    @Test
    void anUpgradeThatWaitsForAnAdapterIsShownAndIsGrave() {
        var report = new ClusterReport(JsonMapper.shared().readTree("""
                {"cluster": "c", "feature_level": "0.6", "upgrade_awaits_gateways": ["b"], "shards": [], "nodes": [
                 {"name": "n1", "failing_checks": [{"check": "gateway", "detail": "it serves no profile"}]}]}"""));
        var printed = new ByteArrayOutputStream();

        report.print(new PrintStream(printed, true, UTF_8), "");

        assertThat(printed.toString(UTF_8))
                .contains("The upgrade isn't over", "stays at the feature level of 0.6 until the gateway b has");
        assertThat(report.failsGraveCheck()).isTrue();
    }

    private static Remote remote(URI... nodes) {
        return new Remote(new Connection(List.of(nodes), "key", Retries.DEFAULT));
    }

    private URI node(boolean isConnected) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            byte[] body = STATUS.formatted(isConnected).getBytes(UTF_8);
            exchange.getResponseHeaders().add("content-type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}

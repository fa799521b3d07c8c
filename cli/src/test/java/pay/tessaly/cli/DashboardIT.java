package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Ports;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real Prometheus scrapes real nodes, and is asked what Grafana would ask it. */
class DashboardIT {
    @TempDir
    Path folder;

    private int orders;

    @Test
    void everyQueryGivesANumber() throws Exception {
        List<String> queries = JsonMapper.shared()
                .readTree(Path.of(Tpay.inCheckout("deploy/grafana.json")))
                .findValuesAsString("expr");
        assertThat(queries).hasSizeGreaterThan(20);

        try (SmallCluster cluster = new SmallCluster(folder)) {
            Map<String, String> admin =
                    Map.of("TPAY_URL", cluster.node(1).url().toString(), "TPAY_ADMIN_KEY", cluster.secrets.adminKey());
            Files.createDirectory(folder.resolve("archive"));
            Tpay.start(folder, admin, "archive", "enable", "archive").expectExit(0);
            Tpay.start(folder, admin, "pause", "payouts").expectExit(0);

            URI url = Ports.random(1).nodeUrls().getFirst();
            try (Tpay _ = prometheus(cluster, url)) {
                AdminClient prometheus = new AdminClient(url, "none");
                for (String query : queries) {
                    SmallCluster.await(query + " gives a number", () -> {
                        trade(cluster);
                        return hasNumber(prometheus, query);
                    });
                }
            }
        }
    }

    /** The payout is refused, since payouts are paused. */
    private void trade(SmallCluster cluster) throws InterruptedException {
        cluster.checkOut(1, "order-" + orders++, "");
        cluster.api(1).send("PUT", "/v1/sellers/s/payouts/p", "{\"currency\": \"USD\", \"amount\": 1}");
    }

    private static boolean hasNumber(AdminClient prometheus, String query) throws InterruptedException {
        JsonNode answer = prometheus
                .get("/api/v1/query?query=" + URLEncoder.encode(query.replace("$__rate_interval", "1m"), UTF_8))
                .json();
        return answer.at("/data/result")
                .valueStream()
                .anyMatch(series -> series.at("/value/1").asString().matches("[0-9].*"));
    }

    private Tpay prometheus(SmallCluster cluster, URI url) throws IOException {
        List<String> targets = cluster.processes.nodeUrls().stream()
                .map(node -> '"' + node.getAuthority() + '"')
                .toList();
        Files.writeString(folder.resolve("prometheus.yml"), """
                scrape_configs:
                  - job_name: tpay
                    scrape_interval: 3s
                    authorization: {credentials: "%s"}
                    static_configs: [{targets: %s}]
                """.formatted(cluster.secrets.adminKey(), targets));
        return Tpay.startProgram(
                "prometheus",
                folder,
                Map.of(),
                "--config.file=" + folder.resolve("prometheus.yml"),
                "--storage.tsdb.path=" + folder.resolve("series"),
                "--web.listen-address=" + url.getAuthority());
    }
}

package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import tools.jackson.databind.JsonNode;

/** An order at a gateway with one capture, through the commands, from its shipments to the month's settlement file. */
class OneCaptureIT {
    private final Secrets secrets = Secrets.fresh();
    private Map<String, String> environment = Map.of();

    @TempDir
    Path folder;

    @Test
    void legsShareOneCaptureAndItsChargeback() throws Exception {
        var spec = new LocalCluster.Spec(
                folder.resolve("cluster"),
                new Founding.Shape(3, 1, 1),
                Ports.random(3),
                secrets,
                null,
                Duration.ofHours(24),
                false);
        var small = new LocalCluster.Extras(
                List.of(), Map.of("TPAY_JAVA_OPTS", "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"));
        try (var cluster = new LocalCluster(spec, false, _ -> small, List.of("--one-capture"))) {
            cluster.start();
            environment =
                    Map.of("TPAY_URL", cluster.nodes().getFirst().url().toString(), "TPAY_KEY", secrets.adminKey());
            AdminClient api = cluster.admin(cluster.nodes().getFirst());
            var gateway = new AdminClient(cluster.gatewayUrl(), secrets.gatewayKey());
            gateway.require("PUT", "/sim/weather", "{}");

            run("checkout create o --manual --shopper u --currency USD --token tok --leg ann:3000 --leg bo:1000");
            assertThat(run("checkout capture o --seller ann")).contains("capturing");
            assertThat(run("checkout capture o --seller bo")).doesNotContain("capturing");
            List<String> rows = feedOf(gateway).lines().skip(1).toList();
            assertThat(rows).singleElement().asString().contains(":c:o::1", ",4000,");

            gateway.require(
                    "POST",
                    "/sim/chargebacks",
                    "{\"operation\": \"%s\", \"amount\": 2000}"
                            .formatted(rows.getFirst().split(",", -1)[1]));
            eventually(() ->
                    assertThat(read(api, "/v1/late-facts").path("late_facts")).hasSize(1));
            JsonNode fact = read(api, "/v1/late-facts").at("/late_facts/0");
            assertThat(fact.path("legs"))
                    .hasToString("[{\"seller\":\"ann\",\"amount\":1500},{\"seller\":\"bo\",\"amount\":500}]");
            run("late-facts shares " + fact.path("id").asString() + " ann=1900 bo=100");
            run("late-facts allocate " + fact.path("id").asString() + " --seller bo --platform-share 40");
            assertThat(read(api, "/v1/accounts/seller:ann:payable?currency=USD")
                            .path("balance")
                            .asLong())
                    .isEqualTo(1100);
            assertThat(read(api, "/v1/accounts/seller:bo:payable?currency=USD")
                            .path("balance")
                            .asLong())
                    .isEqualTo(940);

            run("reconcile "
                    + Files.writeString(folder.resolve("settlement.csv"), feedOf(gateway))
                            .getFileName());
            run("verify");
        }
    }

    private static String feedOf(AdminClient gateway) throws InterruptedException {
        return gateway.get("/v1/settlements").text();
    }

    private static JsonNode read(AdminClient api, String path) throws InterruptedException {
        return Patience.answerTo(() -> api.get(path)).json();
    }

    private String run(String command) throws IOException, InterruptedException {
        try (Tpay tpay = Tpay.start(folder, environment, command.split(" ", -1))) {
            return tpay.expectExit(0);
        }
    }
}

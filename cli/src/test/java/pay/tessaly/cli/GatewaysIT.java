package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;
import static pay.tessaly.cli.SmallCluster.await;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.client.Checkout;
import pay.tessaly.client.Era;
import pay.tessaly.client.Order;
import pay.tessaly.client.Payout;
import pay.tessaly.client.Tessaly;
import pay.tessaly.client.Wait;
import pay.tessaly.gatewaysimulator.GatewayControl;
import pay.tessaly.gatewaysimulator.GatewayServer;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;

/** Gateways are added to a running cluster, orders fail over between them, and one is retired. */
class GatewaysIT {
    private static final String SECRET = "whsec_Z2F0ZXdheXMtaXQtc2VjcmV0";
    private static final Order ORDER = new Order(
            "u",
            "USD",
            List.of(new Order.PaymentMethod("a", "tok_a"), new Order.PaymentMethod("b", "tok_b")),
            List.of(new Order.Leg("s", 1000, 0, 0)));

    @TempDir
    Path folder;

    @Test
    void ordersFailOverToAnAddedGatewayAndTheFirstIsRetired() throws Exception {
        try (GatewayServer a = gateway("key-a", 1);
                GatewayServer b = gateway("key-b", 2);
                GatewayControl atA = new GatewayControl(urlOf(a), "key-a");
                SmallCluster cluster = new SmallCluster(folder);
                Tessaly client = new Tessaly(List.of(cluster.node(1).url()), cluster.secrets.adminKey())) {
            tpay(cluster, 0, "key-a", "gateways", "set", "a", urlOf(a).toString());
            tpay(cluster, 0, "key-b", "gateways", "set", "b", urlOf(b).toString());
            awaitEverywhere(cluster, "/v1/gateways", urlOf(b).toString());
            assertThat(cluster.read(2, "/v1/gateways").toString())
                    .contains("gateway-1")
                    .doesNotContain("key-a", SECRET);
            var onlyAtA = new Order("u", "USD", ORDER.paymentMethods().subList(0, 1), ORDER.legs());
            assertThat(sell(client, "first", onlyAtA).gateway()).isEqualTo("a");
            assertThat(tpay(cluster, 1, "key-b", "gateways", "set", "a", urlOf(b).toString()))
                    .contains("already the gateway b");

            atA.schedule(Schedule.steady(Weather.parse("{\"error_500_before\": 1}")));
            assertThat(sell(client, "second", ORDER).gateway()).isEqualTo("b");
            atA.schedule(Schedule.steady(Weather.INSTANT));

            eventually(() -> tpay(cluster, 0, "", "gateways", "retire", "a"));
            awaitEverywhere(cluster, "/v1/gateways/a", "retired");
            String refund = "{\"seller\": \"s\", \"amount\": 1000}";
            await(
                    "the refund is refused",
                    () -> cluster.api(1)
                            .send("PUT", "/v1/checkouts/first/refunds/r", refund)
                            .text()
                            .contains("gateway_retired"));
            tpay(cluster, 0, "", "gateways", "drain", "a");
            await(
                    "the refund is paid",
                    () -> cluster.api(1)
                            .send("PUT", "/v1/checkouts/first/refunds/r", refund)
                            .text()
                            .contains("succeeded"));
            await(
                    "the payout is paid",
                    () -> client.createPayout("s", "p", Era.FIRST, "USD", 1000, "b", Wait.NONE)
                                    .status()
                            == Payout.Status.PAID);
            assertThat(tpay(cluster, 0, "", "reconcile")).contains("Reconciled");
            Files.writeString(
                    folder.resolve("b.csv"),
                    new AdminClient(urlOf(b), "key-b").get("/v1/settlements").text());
            tpay(cluster, 0, "", "reconcile", "b.csv", "--gateway", "b");
            tpay(cluster, 1, "", "reconcile", "b.csv", "--gateway", "a");
        }
    }

    @Test
    void aRestoreAsksForTheGatewaysThatItsBackupMayLack() throws Exception {
        try (GatewayServer a = gateway("key-a", 1);
                SmallCluster cluster = new SmallCluster(folder)) {
            String[] add = {"gateways", "set", "a", urlOf(a).toString()};
            tpay(cluster, 0, "", "backup", "unaware");
            awaitEverywhere(cluster, "/metrics", "tpay_last_backup_timestamp_seconds 1");
            assertThat(tpay(cluster, 1, "key-a", add)).contains("run `tpay backup` now");
            tpay(cluster, 0, "", "backup", "aware");
            eventually(() -> tpay(cluster, 0, "key-a", add));

            cluster.killNodes();
            tpay(cluster, 0, "", "restore", "aware", "--into", "restored");
            cluster.restartOn(folder.resolve("restored"));
            eventually(() -> tpay(cluster, 0, "", "promote"));
            eventually(() ->
                    assertThat(tpay(cluster, 1, "", "recover", "--resume")).contains("recover --gateways"));
            assertThat(tpay(cluster, 1, "", "recover", "--gateways", "gateway-1,a"))
                    .contains("lacks the gateway a");
            eventually(() -> tpay(cluster, 0, "key-a", add));
            eventually(() -> tpay(cluster, 0, "", "recover", "--gateways", "gateway-1,a"));
        }
    }

    private static void awaitEverywhere(SmallCluster cluster, String path, String text) throws Exception {
        for (int node : List.of(1, 2, 3)) {
            eventually(() -> assertThat(cluster.api(node).get(path).text()).contains(text));
        }
    }

    private static Checkout sell(Tessaly client, String id, Order order) throws Exception {
        await(
                id + " completes",
                () -> client.createCheckout(id, Era.FIRST, order, Wait.NONE).status() == Checkout.Status.COMPLETED);
        return client.getCheckout(id, Wait.NONE);
    }

    private String tpay(SmallCluster cluster, int status, String gatewayKey, String... arguments) throws Exception {
        Map<String, String> environment = Map.of(
                "TPAY_URL",
                cluster.node(1).url().toString(),
                "TPAY_KEY",
                cluster.secrets.adminKey(),
                "TPAY_NEW_GATEWAY_KEY",
                gatewayKey,
                "TPAY_NEW_WEBHOOK_SECRET",
                SECRET);
        try (Tpay tpay = Tpay.start(folder, environment, arguments)) {
            return tpay.expectExit(status);
        }
    }

    private static GatewayServer gateway(String key, long seed) {
        var schedule = new Schedule(List.of(Weather.INSTANT), 1, null, 86_400.0, seed, List.of());
        return new GatewayServer(new InetSocketAddress("127.0.0.1", 0), 1, key, SECRET, schedule);
    }

    private static URI urlOf(GatewayServer gateway) {
        return URI.create("http://127.0.0.1:" + gateway.port());
    }
}

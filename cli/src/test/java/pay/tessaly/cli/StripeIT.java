package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.UpState;
import pay.tessaly.gatewaysimulator.GatewayControl;
import pay.tessaly.gatewaysimulator.GatewayServer;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.gatewaysimulator.stripe.FakeStripe;

/** Every address here is of this machine, and every key is the fake's. */
class StripeIT {
    private static final String FAKE_KEY = "sk_test_fake";

    @TempDir
    Path folder;

    @Test
    void aNewcomerSellsAndPaysASeller() throws Exception {
        try (Tpay up =
                Tpay.start(folder, "up", "--stripe", "--port=" + Ports.random(3).first())) {
            var node = new AdminClient(URI.create(up.await("Nodes: +(\\S+)\\s")), up.await("Key: +(\\S+)\\s"));
            up.await("(a fake Stripe)");
            assertThat(
                            run(
                                    "checkout create o1 --shopper u --currency USD --token pm_card_visa --leg ann:2500:250 --leg bo:900"))
                    .contains("completed");
            assertThat(run("checkout refund o1 r1 --seller bo --amount 400")).contains("succeeded");
            run("destination set ann acct_ann");
            assertThat(run("payout create ann p1 --currency USD --amount 2250")).contains("paid");
            assertThat(run("reconcile")).contains("Reconciled.");
            assertThat(node.send("POST", "/v1/gateway/events", '"' + "x".repeat(200_000) + '"')
                            .status())
                    .isEqualTo(401);
            assertThat(node.get("/v1/accounts/platform:gateway_fees?currency=USD")
                            .json()
                            .path("debits")
                            .asLong())
                    .isEqualTo(129);
        }
        try (Tpay up = Tpay.start(folder, "up")) {
            up.await("(a fake Stripe)");
            assertThat(run("checkout refund o1 r2 --seller bo --amount 100")).contains("succeeded");
            assertThat(run("reconcile")).contains("Reconciled.");
        }
        Path data = folder.resolve(UpState.USUAL_FOLDER);
        for (String node : List.of("n1", "n2", "n3")) {
            assertThat(data.resolve(node + ".log")).content().doesNotContain("sk_test_", "_secret_", "pm_card_visa");
        }
    }

    @Test
    void theCheckPassesAtTheFakeAndFailsWhereASellerIsntPaid() throws Exception {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        Schedule weather = Schedule.steady(Weather.parse("{\"latency_ms\": {\"p50\": 20, \"p99\": 40}}"));
        try (var fake = new GatewayServer(anyPort, 1, FAKE_KEY, "whsec_AAAA", weather, new FakeStripe("whsec_AAAA"));
                var control = new GatewayControl(URI.create("http://127.0.0.1:" + fake.port()), FAKE_KEY)) {
            assertThat(check(FAKE_KEY, fake, "acct_ann").expectExit(0))
                    .contains("ok        a seller is paid once", "ok        a sale in EUR", "PASS")
                    .doesNotContain("FAILED");
            assertThat(folder.resolve("stripe-transcript.jsonl"))
                    .content()
                    .contains("racing twin")
                    .doesNotContain(FAKE_KEY, "_secret_", "/challenges/");
            // With the connector's own labels, init would take these payments for a lost cluster's.
            control.dump(operation -> assertThat(operation.checkout()).isNull());

            assertThat(check(FAKE_KEY, fake, "acct_missing").expectExit(1))
                    .contains("FAILED    a seller is paid once", "FAILED    Stripe has each payment once");

            long calls = control.stats().calls();
            assertThat(check("sk_live_none", fake, "acct_ann").expectExit(2)).contains("is a live key");
            assertThat(control.stats().calls()).isEqualTo(calls);
        }
    }

    private Tpay check(String key, GatewayServer fake, String destination) throws IOException {
        return Tpay.start(
                folder,
                Map.of("STRIPE_SECRET_KEY", key, "STRIPE_CURRENCIES", "EUR"),
                "check-stripe",
                "--url=http://127.0.0.1:" + fake.port(),
                "--destination=" + destination);
    }

    private String run(String command) throws IOException, InterruptedException {
        return Tpay.start(folder, command.split(" ")).expectExit(0);
    }
}

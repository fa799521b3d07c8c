package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.UpState;

/** Every address here is of this machine, and every key is the fake's. */
class StripeIT {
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
    void aNodeRefusesALiveKey() throws Exception {
        Map<String, String> environment = Map.of("STRIPE_SECRET_KEY", "sk_live_none", "TPAY_GATEWAY_KEY", "");
        String[] node =
                "node --name=n --data=n --http=127.0.0.1:0 --listen=127.0.0.1:0 --join=127.0.0.1:0 --gateway=http://127.0.0.1:0"
                        .split(" ");
        assertThat(Tpay.start(folder, environment, node).expectExit(1)).contains("STRIPE_SECRET_KEY is a live key");
    }

    private String run(String command) throws IOException, InterruptedException {
        return Tpay.start(folder, command.split(" ")).expectExit(0);
    }
}

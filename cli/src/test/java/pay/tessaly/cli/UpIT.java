package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Proc;
import pay.tessaly.cli.local.Secrets;

@Alone
class UpIT {
    private static final String ORDER = """
            {"shopper": "u-1", "currency": "USD", "payment_method": "tok_visa",
             "legs": [{"seller": "s-17", "amount": 2599, "fee": 260, "tax": 193}]}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void keepsDataAndKeysAcrossARestart() throws Exception {
        String url;
        String key;
        try (Tpay up = Tpay.start(folder, "up")) {
            url = up.await("Nodes: +(\\S+)\\s");
            key = up.await("Key: +(\\S+)\\s");
            AdminClient.Answer answer = new FirstAnswers(new AdminClient(URI.create(url), key))
                    .send("PUT", "/v1/checkouts/order-1?wait=10", ORDER);
            assertThat(answer.json().path("status").asString())
                    .as(answer.text())
                    .isEqualTo("completed");
        }

        for (String node : List.of("n1", "n2", "n3")) {
            assertThat(folder.resolve("tpay-data").resolve(node + ".log"))
                    .content()
                    .contains("handing over")
                    .doesNotContain("\"level\":\"ERROR\"");
        }

        try (Tpay up = Tpay.start(folder, "up")) {
            up.await("(is serving)");
            AdminClient.Answer balance = new FirstAnswers(new AdminClient(URI.create(url), key))
                    .send("GET", "/v1/accounts/seller:s-17:payable?currency=USD", "");
            assertThat(balance.json().path("balance").asLong(0))
                    .as(balance.text())
                    .isEqualTo(2599 - 260 - 193);
            // These need the gateway to remember the capture, and its feed to go on where it was.
            Tpay.start(folder, "checkout", "refund", "order-1", "r", "--seller=s-17", "--amount=99")
                    .expectExit(0);
            assertThat(Tpay.start(folder, "reconcile").expectExit(0)).containsPattern("USD +2500 +2500");

            try (Tpay init =
                    Tpay.start(folder, Map.of(Secrets.ADMIN_KEY_VARIABLE, key), "init", "--url=" + url, "--nodes=3")) {
                assertThat(init.expectExit(0)).contains("exists already");
            }
            try (Tpay second = Tpay.start(folder, "up")) {
                assertThat(second.expectExit(1)).contains("running already");
            }
        }
    }

    @Test
    void makesADeletedArchiveAnew() throws Exception {
        try (Tpay up = Tpay.up(folder)) {
            up.await("(is serving)");
        }
        Folders.delete(folder.resolve("tpay-data/archive"));

        try (Tpay up = Tpay.start(folder, "up")) {
            up.await("(is serving)");
            assertThat(Tpay.start(folder, "archive", "status").expectExit(0)).contains("../archive is on");
        }
    }

    @Test
    void childrenDieWithAKilledParent() throws Exception {
        int port = Ports.random(3).first();
        try (Tpay up = Tpay.start(folder, "up", "--port=" + port)) {
            assertThat(up.await("Nodes: +(\\S+)\\s")).endsWith(":" + (port + 101));
            List<ProcessHandle> children = up.process().children().toList();
            assertThat(children).hasSize(4);

            up.process().destroyForcibly();

            // An orphan stays a zombie until init reaps it, so this looks for its memory, not its id.
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
            while (children.stream().anyMatch(UpIT::hasMemory) && System.nanoTime() < deadlineNanos) {
                Thread.sleep(50);
            }
            assertThat(children).noneMatch(UpIT::hasMemory);
        }
    }

    @Test
    void helpIsACommandToo() throws Exception {
        assertThat(Tpay.start(folder, "help").expectExit(0)).contains("Try it");
        assertThat(Tpay.start(folder, "help", "up").expectExit(0)).contains("--port");
    }

    private static boolean hasMemory(ProcessHandle process) {
        return Proc.residentBytes(process.pid()) > 0;
    }
}

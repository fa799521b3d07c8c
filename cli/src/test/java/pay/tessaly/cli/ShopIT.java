package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;

/** The example shop as its page says to run it, and 3-D Secure from the commands. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Alone
class ShopIT {
    private static final String BUY =
            "checkout create %s --shopper u --currency USD --token tok_3ds --leg s:100 --manual";

    private Path folder;
    private Tpay up;
    private Map<String, String> exports;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException, InterruptedException {
        folder = temporary;
        up = Tpay.up(folder);
        exports = Map.of(
                "TPAY_URL", up.await("export TPAY_URL=(\\S+)\\s"), "TPAY_KEY", up.await("export TPAY_KEY=(\\S+)\\s"));
    }

    @AfterAll
    void stop() {
        up.close();
    }

    @Test
    void theShopPrintsWhatItsPageShowsAndLeavesTheBooksRight() throws Exception {
        try (Tpay shop = Tpay.startProgram(Tpay.inCheckout("examples/shop/run"), folder, exports)) {
            assertThat(Files.readString(Path.of(Tpay.inCheckout("docs/guides/shop.md"))))
                    .contains("```text\n" + shop.expectExit(0) + "```");
        }
        tpay(0, "reconcile");
        tpay(0, "verify");
    }

    /** These move no money, so the shop's totals don't depend on the order of the tests. */
    @Test
    void theCommandsShowAChallengeAndGoOnAfterIt() throws Exception {
        assertThat(tpay(1, BUY.formatted("plain"))).contains("authentication_required");

        String asked = tpay(3, BUY.formatted("passes") + " --return-url https://shop.example/back");
        assertThat(pass(asked)).isEqualTo(303);
        assertThat(tpay(0, "checkout resume passes")).containsPattern("status: +authorized");

        String late = tpay(3, BUY.formatted("late") + " --return-url https://shop.example/back --challenge-timeout 3");
        assertThat(tpay(0, "checkout get late --wait 60")).contains("timed_out");
        assertThat(pass(late)).isEqualTo(409);
    }

    private static int pass(String printed) throws InterruptedException {
        URI page = URI.create(printed.replaceAll("(?s).*action url: +(\\S+).*", "$1"));
        return new AdminClient(page.resolve("/"), "none")
                .send("POST", page.getPath() + "/pass", "")
                .status();
    }

    private String tpay(int status, String arguments) throws IOException, InterruptedException {
        try (Tpay command = Tpay.start(folder, exports, arguments.split(" "))) {
            return command.expectExit(status);
        }
    }
}

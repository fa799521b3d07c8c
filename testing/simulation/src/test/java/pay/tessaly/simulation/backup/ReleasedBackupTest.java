package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Restores backups that releases took of real clusters. Each has ten sales, a hold, a refund and a payout. */
class ReleasedBackupTest {
    private static final String SALE = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "ann", "amount": 1000}]}""";

    private final World world = new World(new Timeline(1, null), new Shape(3, 0, 1, 2, 2, 600, 86_400_000, 0));
    private final Client client = world.client();

    @Test
    void thatOfRelease022() throws IOException {
        restore("0.2.2");
        assertWholeAndGoingOn("M1gyxgYAAoQGpAY", "QeNjfQYAAsAG4QY");
    }

    /** It also has what that release added: legs that end alone, pending funds, and a shopper's challenge. */
    @Test
    void thatOfRelease030() throws IOException {
        restore("0.3.0");
        assertThat(client.get("/v1/checkouts/legs").path("legs").findValuesAsString("status"))
                .containsExactly("captured", "canceled", "pending");
        assertThat(payable("cy")).isEqualTo(600);
        assertThat(status("/v1/checkouts/challenged")).isEqualTo("requires_action");
        assertThat(status("/v1/checkouts/deferred/legs/flo/funds")).isEqualTo("pending");
        assertThat(payable("flo")).isZero();
        assertWholeAndGoingOn("JqFplRYACawFAAAAQgDLAQDLBcPO4_Gx7qIB", "b-etNhYACeEFAAAAQgDLAQCBBsPO4_Gx7qIB");

        assertThat(client.await("POST", "/v1/checkouts/deferred/legs/flo/release", "")
                        .text("status"))
                .isEqualTo("released");
        assertThat(payable("flo")).isEqualTo(900);
    }

    private void assertWholeAndGoingOn(String cursorAtBackup, String cursorAfterBackup) {
        for (int number = 0; number < 10; number++) {
            assertThat(status("/v1/checkouts/done-" + number)).isEqualTo("completed");
        }
        assertThat(status("/v1/checkouts/held")).isEqualTo("authorized");
        assertThat(status("/v1/checkouts/done-0/refunds/r")).isEqualTo("succeeded");
        assertThat(status("/v1/sellers/ann/payouts/p")).isEqualTo("paid");
        assertThat(payable("ann")).isEqualTo(10 * 820 - 700);
        assertThat(payable("bo")).isEqualTo(10 * 500 - 200);

        RestoreSteps steps = new RestoreSteps(world);
        steps.promote();
        steps.resume("{}");
        assertThat(client.await("PUT", "/v1/checkouts/new?wait=5", SALE).text("status"))
                .isEqualTo("completed");
        assertThat(client.get("/v1/journal?after=" + cursorAtBackup).findValuesAsString("checkout"))
                .containsExactly("new");
        assertThat(client.await("GET", "/v1/journal?after=" + cursorAfterBackup, "")
                        .status())
                .isEqualTo(410);
        assertThat(steps.verify()).isEqualTo("passed");
    }

    /** A cluster is founded first only to give the machines their names and addresses. */
    private void restore(String release) throws IOException {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        Placement members = world.placement().orElseThrow();
        world.machines().forEach(Machine::kill);
        Disk backup = MemoryDisk.spare(world.time());
        Path stored = Path.of("src/test/resources/backups", release + ".zip");
        try (var zip = new ZipInputStream(Files.newInputStream(stored))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    backup.replace(entry.getName().replace("latest/", ""), zip.readAllBytes());
                }
            }
        }
        new RestoreSteps(world)
                .start(Manifest.read(requireNonNull(Format.BACKUP.read(backup, "manifest"))), backup, members);
    }

    private String status(String target) {
        return client.get(target).path("status").asString();
    }

    private long payable(String seller) {
        return client.get("/v1/accounts/seller:" + seller + ":payable?currency=USD")
                .path("balance")
                .asLong();
    }
}

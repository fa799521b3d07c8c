package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.StoredFiles;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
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

    /** It also has metadata, a refund's reason, an adjustment, a payout hold and a chargeback. */
    @Test
    void thatOfRelease040() throws IOException {
        restore("0.4.0");
        assertThat(client.get("/v1/search/checkouts?shopper=teller").findValuesAsString("id"))
                .containsExactly("told");
        assertThat(client.get("/v1/checkouts/told").at("/metadata/cart").asString())
                .isEqualTo("7");
        assertThat(client.get("/v1/checkouts/told/refunds/r")
                        .path("refund_reason")
                        .asString())
                .isEqualTo("late");
        assertThat(status("/v1/sellers/cy/payout-holds/h")).isEqualTo("active");
        assertThat(payable("cy")).isEqualTo(600 - 100 + 5);
        assertThat(client.get("/v1/late-facts").findValuesAsString("seller")).containsExactly("di");
        assertThat(payable("di")).isZero();
        assertWholeAndGoingOn("uV4tGA4AAsEIywXqh4TW3qWaAw", "Ph3BFg4AAvYIgAbqh4TW3qWaAw");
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

    private void restore(String release) throws IOException {
        Path stored = Path.of("src/test/resources/backups", release + ".zip");
        restore(world, StoredFiles.read(stored).disk("latest", world.time()));
    }

    /** A cluster is founded first only to give the machines their names and addresses. */
    static void restore(World world, Disk backup) {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        Placement members = world.placement().orElseThrow();
        world.machines().forEach(Machine::kill);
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

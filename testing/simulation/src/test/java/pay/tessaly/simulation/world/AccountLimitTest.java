package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disk is the only limit on the number of accounts. */
class AccountLimitTest {
    /** {@code DiskFilling} fires under this. */
    private static final double ALERT_BYTES = 5L << 30;

    private static final String CHECKOUT = "/v1/checkouts/c?wait=4";
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "new", "amount": 1000}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @Test
    void onFullDisksNoAccountOpensUntilThereIsRoom() {
        world.found();
        setNearlyFull(true);

        List<Reply> replies = new ArrayList<>();
        world.client().call("PUT", CHECKOUT, ORDER, replies::add);
        time.passMs(1000);
        Reply refused = replies.getFirst();
        assertThat(refused.status()).isEqualTo(429);
        assertThat(refused.text("detail")).contains("disk is nearly full");
        assertThat(world.client().get("/v1/journal").path("entries")).isEmpty();
        assertThat(freeBytes()).isLessThan(ALERT_BYTES);

        setNearlyFull(false);
        assertThat(world.client().await("PUT", CHECKOUT, ORDER).text("status")).isEqualTo("completed");
    }

    private void setNearlyFull(boolean full) {
        world.machines().forEach(machine -> machine.disk().setNearlyFull(full));
        time.passMs(5000);
    }

    private double freeBytes() {
        return world.client()
                .await("GET", "/metrics", "")
                .body()
                .asString()
                .lines()
                .filter(line -> line.startsWith("tpay_disk_free_bytes "))
                .mapToDouble(line -> Double.parseDouble(line.split(" ")[1]))
                .findFirst()
                .orElseThrow();
    }
}

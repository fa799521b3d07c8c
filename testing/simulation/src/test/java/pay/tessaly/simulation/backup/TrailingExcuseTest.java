package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;

/** Payments outrun a trailing archive only while its own store is in trouble, and for most nodes. */
class TrailingExcuseTest extends ArchivedShop {
    private static final int SALES_IN_FIVE_SECONDS = 25;

    @BeforeEach
    void trail() {
        Enabling.atOnce(world);
        sell(150);
        trail("trailing");
    }

    @Test
    void aSecondStoreThatFailsIsNoExcuse() {
        shop.call(
                "PUT",
                Enabling.PATH + "/keep-local",
                "{\"bytes\": 0, \"spare_url\": \"" + MemoryStore.OTHER_URL + "\"}");
        time.passMs(40_000);
        world.storeAt(MemoryStore.OTHER_URL).cutOff(_ -> true);
        time.passMs(6 * 60_000);
        assertThat(status().path("problems")).isNotEmpty();
        leaveLeaderless(0);

        assertThat(salesLostAfter(100)).isLessThanOrEqualTo(SALES_IN_FIVE_SECONDS);
    }

    @Test
    void norIsAnOutageThatIsLongOver() {
        leaveLeaderless(0);
        time.passMs(3000);
        time.afterMs(5000, store.cutOff(_ -> true));
        time.passMs(25_000);

        assertThat(salesLostAfter(100)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void norIsOneNodeThatCannotReachTheStore(int shardThatItLeads) {
        Machine cutOff = world.machines().stream()
                .filter(machine -> machine.leads(shardThatItLeads))
                .findFirst()
                .orElseThrow();
        store.cutOff(cutOff.name()::equals);

        assertThat(salesLostAfter(100)).isLessThanOrEqualTo(SALES_IN_FIVE_SECONDS);
    }

    @Test
    void evenIfItCannotHandItsShardsOver() {
        Machine cutOff = leaderOfCheckouts();
        leaveLeaderless(0);
        store.cutOff(cutOff.name()::equals);

        assertThat(salesLostAfter(100)).isLessThanOrEqualTo(SALES_IN_FIVE_SECONDS);
    }

    private long salesLostAfter(int orders) {
        List<String> sold = new ArrayList<>();
        for (int each = 0; each < orders; each++) {
            String path = "/v1/checkouts/s" + each;
            world.client().call("PUT", path, ORDER, reply -> {
                if (reply.isSuccess()) {
                    sold.add(path);
                }
            });
            time.passMs(200);
        }
        loseAllAndStandBy();
        return List.copyOf(sold).stream()
                .filter(path -> shop.call("GET", path, "").status() == 404)
                .count();
    }
}

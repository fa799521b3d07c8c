package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;

/** A restore loses a pending refund. The bank pays it after the finish, while all nodes are down. */
class LostPendingRefundTest {
    private final Shop shop = new Shop();
    private int payouts;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneOnTheProvidersListIsNoRollback(boolean isSaleInBackup) {
        assertThat(checksThatFail(isSaleInBackup, true)).isEmpty();

        shop.sell("next", "b");
        assertThat(shop.made(OperationType.REFUND)).hasSize(1);
    }

    /** They are more than could pass for an adapter's mistakes. */
    @Test
    void norAreTheRefundsAndPayoutsThatTheListLeftOut() {
        payouts = 5;
        assertThat(checksThatFail(true, false)).doesNotContain("rollback");

        shop.sell("next", "b");
        assertThat(shop.world
                        .client()
                        .get("/v1/reconciliation")
                        .path("open_breaks")
                        .asInt())
                .isEqualTo(6);
    }

    private List<String> checksThatFail(boolean isSaleInBackup, boolean isListed) {
        shop.backUp();
        shop.sell("c", "a");
        if (isSaleInBackup) {
            shop.backUp();
        }
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 300000, \"p99\": 300000}}"));
        shop.refund("c", "a", 400);
        for (int number = 0; number < payouts; number++) {
            shop.call("PUT", "/v1/sellers/a/payouts/p" + number, "{\"currency\": \"USD\", \"amount\": 10}");
        }
        String reference = '"' + shop.world.placement().orElseThrow().clusterName() + ":r:c:r:1\"";
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.steps.nameKnownGateways();
        shop.steps.require("pending", isListed ? "{\"references\": [" + reference + "]}" : "{}");
        shop.steps.require("payouts", "{\"old_nodes\": \"destroyed\"}");
        assertThat(shop.call("DELETE", "/v1/restore", "").status()).isEqualTo(200);
        shop.world.time().passMs(5000);

        shop.world.machines().forEach(Machine::kill);
        shop.world.time().passMs(300_000);
        shop.world.machines().forEach(Machine::start);
        shop.world.time().passMs(60_000);
        return shop.world.client().get("/v1/cluster").findValuesAsString("check");
    }
}

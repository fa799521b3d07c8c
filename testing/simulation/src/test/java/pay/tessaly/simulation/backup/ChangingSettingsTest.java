package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;

/** A running cluster stores a new placement during each reading of its archive. */
class ChangingSettingsTest extends ArchivedShop {
    private boolean isChanging = true;
    private int keys;

    @Test
    void itIsTakenOverAllTheSame() {
        Enabling.atOnce(world);
        sell(3);
        store.delay(50, 100);
        time.repeat(100, () -> isChanging, this::makeKey);
        time.passMs(2000);

        ArchiveOperator.Restored restored = operator.takeOver(() -> isChanging = false);

        world.machines().forEach(Machine::destroy);
        operator.start(restored, 3);
        operator.promote();
        assertThat(shop.payable("a")).isEqualTo(3000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1400, 1700, 2000})
    void aDrillKnowsAGatewayThatWasAddedAsItBegan(int afterMs) {
        world.addSpareGateway();
        Enabling.atOnce(world);
        sell(3);
        store.delay(100, 100);
        time.afterMs(afterMs, () -> world.client().insist("PUT", "/v1/gateways/b", CardGateway.resourceOf(1), _ -> {}));

        ArchiveOperator.Restored restored = operator.drill();

        assertThat(GatewayRoster.of(restored.copy().placement()).named("b")).isNotNull();
    }

    private void makeKey() {
        world.client().call("POST", "/v1/keys", "{\"name\": \"k" + keys++ + "\", \"scope\": \"finance\"}", _ -> {});
    }
}

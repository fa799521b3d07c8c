package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;

/** After a restore, payouts wait while an old node could pay too. */
class OldKeysTest {
    private final Shop shop = new Shop();

    @BeforeEach
    void backUpASale() {
        shop.world.watchGateway();
        shop.world.machines().forEach(Machine::kill);
        shop.world.machines().forEach(Machine::start);
        shop.world.time().passMs(15_000);
        shop.sell("c", "a");
        shop.backUp();
    }

    @ParameterizedTest
    @ValueSource(strings = {CardGateway.KEY, "mistyped"})
    void theyWaitWhileTheOldKeyWorksWhicheverIsGiven(String given) {
        resume();

        assertThat(open(given).text("code")).isEqualTo("old_key_works");
        assertThat(shop.call("POST", "/v1/intake/payouts/resume", "").status()).isEqualTo(409);
    }

    @Test
    void theyGoOnOnceItIsRevoked() {
        shop.world.gateway().replaceKey();
        resume();

        assertThat(open(CardGateway.KEY).status()).isEqualTo(200);
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("paid");
    }

    private void resume() {
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.steps.nameKnownGateways();

        shop.steps.require("pending", "{}");
    }

    private Reply open(String oldKey) {
        return shop.call("POST", "/v1/restore/payouts", "{\"old_keys\": [\"" + oldKey + "\"]}");
    }
}

package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Reply;

/** A client that has read the new era may still repeat a request of the lost cluster's under it. */
class ClaimedNewTest {
    private final Shop shop = new Shop();

    @Test
    void untilTheFinishALostOrderIsSearchedForThoughItsRequestSaysThatItIsNew() {
        shop.backUp();
        shop.order("lost", Shop.MANUAL, "a");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.world.client().claimAllAreNew();

        Reply other = shop.order("lost", Shop.MANUAL, "a", "b");

        assertThat(other.status()).as("%s", other).isEqualTo(409);
        assertThat(shop.made(OperationType.AUTHORIZATION)).hasSize(1);
    }
}

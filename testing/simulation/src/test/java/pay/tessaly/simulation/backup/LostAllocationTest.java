package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Reply;

/** A dispute of 1000 is won by half, and an allocation of 400 from before or after that is lost. */
class LostAllocationTest {
    private final Shop shop = new Shop();

    @ParameterizedTest
    @ValueSource(ints = {1000, 500})
    void itIsBookedAsItWasOnceItSaysWhatWasDisputed(int disputed) {
        shop.sell("c", "a");
        shop.chargeBack("c");
        shop.backUp();
        if (disputed == 1000) {
            allocate("");
        }
        win();
        allocate("");
        long before = shop.payable("a");
        recover();

        assertThat(allocate("").text("code")).isEqualTo("order_unknown");
        assertThat(allocate(", \"disputed\": " + disputed).status()).isEqualTo(200);
        assertThat(shop.payable("a")).isEqualTo(before);
    }

    @Test
    void aWinThatTheBackupHasLeavesNoDoubt() {
        shop.sell("c", "a");
        shop.chargeBack("c");
        win();
        shop.backUp();
        allocate("");
        recover();

        assertThat(allocate("").status()).isEqualTo(200);
        assertThat(shop.payable("a")).isEqualTo(900);
    }

    private void recover() {
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.steps.book();
    }

    private void win() {
        String chargeback = shop.made(OperationType.CHARGEBACK).getFirst().id();
        shop.world
                .gateway()
                .control(
                        "POST",
                        "/sim/chargeback-reversals",
                        "{\"operation\": \"" + chargeback + "\", \"amount\": 500}");
        shop.world.time().passMs(15_000);
    }

    private Reply allocate(String more) {
        String id = shop.world
                .client()
                .get("/v1/late-facts")
                .path("late_facts")
                .valueStream()
                .filter(fact -> fact.path("type").asString().equals("chargeback"))
                .findFirst()
                .orElseThrow()
                .path("id")
                .asString();
        return shop.call("PUT", "/v1/late-facts/" + id + "/allocation", "{\"platform_share\": 400" + more + '}');
    }
}

package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The payments that a restored cluster holds back until its resume. */
class HeldPaymentsTest {
    private final Shop shop = new Shop();

    @Test
    void areListedAsStuckWithTheirTrueCause() {
        shop.sell("c", "a");
        shop.refuse("/v1/payouts", 503);
        shop.payOut("a", "p", 1);
        shop.backUp();
        shop.restoreAndPromote();

        JsonNode stuck = shop.world.client().get("/v1/stuck-transfers?for_s=0").path("transfers");

        assertThat(stuck.findValuesAsString("id")).containsExactly("p");
        assertThat(stuck.findValuesAsString("cause")).containsExactly("restore");
        assertThat(stuck.findValue("references").path(0).asString()).endsWith(":p:a:p:1");
    }

    @Test
    void soAreCheckouts() {
        shop.refuse("/v1/authorizations", 503);
        shop.order("c", "", "a");
        shop.backUp();
        shop.restoreAndPromote();

        JsonNode stuck = shop.world.client().get("/v1/stuck-checkouts?for_s=0").path("checkouts");

        assertThat(stuck.findValuesAsString("id")).containsExactly("c");
        assertThat(stuck.findValuesAsString("cause")).containsExactly("restore");
    }
}

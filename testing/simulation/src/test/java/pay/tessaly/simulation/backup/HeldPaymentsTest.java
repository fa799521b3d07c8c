package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** At first they are being looked up. Then those that have a hold wait with their next call. */
    @ParameterizedTest
    @CsvSource({"/v1/authorizations, 0", "/v1/captures, 200000"})
    void soAreAllCheckoutsOfABusyShard(String unanswered, int afterMs) {
        shop.refuse(unanswered, 409);
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 5}]}""";
        for (int i = 0; i < 300; i++) {
            assertThat(shop.call("PUT", "/v1/checkouts/c" + i, order).isSuccess())
                    .isTrue();
        }
        shop.backUp();
        shop.restoreAndPromote();
        shop.world.time().passMs(afterMs);

        JsonNode stuck = shop.world.client().get("/v1/stuck-checkouts?for_s=0&limit=500");

        assertThat(stuck.path("total").asInt()).isEqualTo(300);
        assertThat(stuck.path("checkouts").findValuesAsString("cause"))
                .hasSize(300)
                .containsOnly("restore");
    }
}

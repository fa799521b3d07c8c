package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.FeatureLevel;

class OldPayoutsTest {
    private final ApiWorld api = new ApiWorld(3, FeatureLevel.V0_4);

    @Test
    void payoutsAndReturnsFromBeforeTheUpgradeAreFound() {
        api.takes(ApiWorld.order("c", 900, "'payment_method':'t'"));
        String first = pay("first");
        for (int each = 0; each < 250; each++) {
            pay("p" + each);
        }
        String last = pay("last");
        api.world.gateway().control("POST", "/sim/payout-returns", "{\"operation\": \"" + first + "\"}");
        String returned = api.world.gateway().operations().getLast().id();
        api.time.passMs(10_000);
        api.upgrade();

        assertThat(returned).isNotEqualTo(last);
        assertThat(List.of(first, last, returned)).flatMap(this::found).containsExactly("first", "last", "first");
        assertThat(found("unknown")).isEmpty();
    }

    @Test
    void soIsALaterReturnOfSuchAPayout() {
        api.takes(ApiWorld.order("c", 900, "'payment_method':'t'"));
        String old = pay("old");
        api.upgrade();
        pay("new");
        api.world.gateway().control("POST", "/sim/payout-returns", "{\"operation\": \"" + old + "\"}");
        api.time.passMs(10_000);

        assertThat(found(api.world.gateway().operations().getLast().id())).containsExactly("old");
    }

    @Test
    @ExpectedToFail(value = "old-data-gives-short-answers", withExceptions = AssertionError.class)
    void soIsWhoPausedPayouts() {
        api.takes("POST /v1/intake/payouts/pause");
        api.upgrade();

        assertThat(api.takes("GET /v1/audit").body().findValuesAsString("type")).contains("intake.paused");
    }

    @Test
    void aStatementSignsTheEntriesFromBeforeTheUpgrade() {
        api.takes(ApiWorld.order("c", 900, "'payment_method':'t'"));
        pay("p");
        String statement = "GET /v1/sellers/s/statement?currency=USD&format=csv";

        api.upgrade();
        assertThat(api.takes(statement).body().asString()).contains("USD,-1,0,0,-1,");
    }

    private String pay(String id) {
        api.takes("PUT /v1/sellers/s/payouts/" + id + "?wait=5 {'currency':'USD','amount':1}");
        return api.world.gateway().operations().getLast().id();
    }

    private List<String> found(String operation) {
        return api.takes("GET /v1/search/payouts?gateway_operation=" + operation)
                .body()
                .findValuesAsString("id");
    }
}

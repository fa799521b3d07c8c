package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A receiver orders the events of one resource by their versions. */
class EventVersionsTest {
    private final ApiWorld api = new ApiWorld();

    private List<Long> versionsOf(String subject) {
        return api.takes("GET /v1/events")
                .body()
                .path("events")
                .valueStream()
                .filter(event -> event.path("type").asString().startsWith(subject + '.'))
                .map(event -> event.path("data").path("version").asLong(0))
                .toList();
    }

    @Test
    void anApprovalsRiseAlsoWhenItIsAskedForAgain() {
        String clerk = api.takes("POST /v1/keys {'name':'ann','scope':'finance','daily_amount':{'USD':10}}")
                .text("key");
        api.call(clerk, "PUT /v1/payout-runs/r {'currency':'USD'}");
        String id =
                api.takes("GET /v1/approvals").body().findValuesAsString("id").getFirst();
        api.takes("POST /v1/approvals/" + id + "/reject");
        assertThat(api.call(clerk, "POST /v1/approvals/" + id + "/reopen").isSuccess())
                .isTrue();
        api.takes("POST /v1/approvals/" + id + "/approve");

        assertThat(versionsOf("approval")).hasSize(5).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void aHoldsRise() {
        api.takes("PUT /v1/sellers/s/payout-holds/h {'reason':'a check'}");
        api.takes("DELETE /v1/sellers/s/payout-holds/h");

        assertThat(versionsOf("hold")).containsExactly(1L, 2L);
    }
}

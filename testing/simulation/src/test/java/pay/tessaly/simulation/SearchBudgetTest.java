package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class SearchBudgetTest {
    private static final int READERS = 2500;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/checkouts/c/entries",
                "/v1/checkouts/c/refunds",
                "/v1/payout-run-preview?currency=USD",
                "/v1/recent-checkouts",
                "/v1/late-facts",
                "/v1/reconciliation/breaks"
            })
    void aCrowdOfReadersIsServedInPartAndRefusedInPart(String target) {
        Timeline time = new Timeline(1, null);
        World world = new World(time, new Shape(3, 0, 1, 1, 1, 1 << 20, 86_400_000, 0));
        world.found();
        world.awaitLeadersInPlace();
        world.client().await("PUT", "/v1/checkouts/c?wait=30", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_visa", "legs": [{"seller": "s", "amount": 500}]}""");
        Machine asked = world.anyMachine();
        List<Integer> statuses = new ArrayList<>();

        for (int reader = 0; reader < READERS; reader++) {
            world.client().call(asked, "GET", target, "", reply -> statuses.add(reply.status()));
        }
        time.passUntil(() -> statuses.size() == READERS, 30_000);

        assertThat(statuses).hasSize(READERS).containsOnly(200, 429);
    }
}

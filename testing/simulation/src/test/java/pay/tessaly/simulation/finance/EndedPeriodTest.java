package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

class EndedPeriodTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));

    @BeforeEach
    void sellTwice() {
        world.found();
        sell("a");
        sell("b");
    }

    @Test
    void aPartWithNoShardIsEmpty() {
        JsonNode page = world.client().get("/v1/journal?parts=4&part=3&to=" + inMs(0));

        assertThat(page.get("entries")).isEmpty();
        assertThat(page.get("more").asBoolean()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPageIsClosedOnlyIfItsStatementIsWhole(boolean sellsMeanwhile) {
        String statement = "/v1/sellers/s/statement?currency=USD&limit=1&to=" + inMs(20_000);
        String next = world.client().get(statement).get("next").asString();
        if (sellsMeanwhile) {
            sell("c");
        }
        time.passMs(25_000);

        assertThat(world.client()
                        .get(statement + "&after=" + next)
                        .get("closed")
                        .asBoolean())
                .isEqualTo(!sellsMeanwhile);
    }

    private Instant inMs(long ms) {
        return Instant.ofEpochMilli(Timeline.EPOCH_MS + time.nowMs() + ms);
    }

    private void sell(String id) {
        world.client().await("PUT", "/v1/checkouts/" + id + "?wait=9", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 900}]}""");
    }
}

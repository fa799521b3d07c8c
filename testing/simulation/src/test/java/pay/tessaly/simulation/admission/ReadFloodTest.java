package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readers of single checkouts, who all come at once. */
class ReadFloodTest extends ShopWorld {
    private static final int READERS = 3000;
    private static final String PATH = "/v1/checkouts/c";

    private static String largestOrder() {
        String funding = IntStream.range(0, 10)
                .mapToObj(source -> "{\"source\": \"%s\", \"amount\": 10}".formatted("g".repeat(60) + source))
                .collect(Collectors.joining(",", "\"funding\": [", "], "));
        return Shop.order(0, 50, "").replace("\"amount\": 1000", funding + "\"amount\": 1000");
    }

    private List<Integer> flood(String order) {
        assertThat(world.client().await("PUT", PATH + "?wait=9", order).text("status"))
                .isEqualTo("completed");
        List<Integer> statuses = new ArrayList<>();
        for (int i = 0; i < READERS; i++) {
            world.client().call("GET", PATH, "", reply -> statuses.add(reply.status()));
        }
        time.passUntil(() -> statuses.size() == READERS, 5000);
        return statuses;
    }

    @Test
    void mostReadersOfALargeOrderAreRefusedUntilTheFloodEnds() {
        assertThat(flood(largestOrder()))
                .containsOnly(200, 429)
                .filteredOn(status -> status == 200)
                .hasSizeBetween(100, READERS / 3);

        assertThat(world.client().await("GET", PATH, "").status()).isEqualTo(200);
    }

    @Test
    void noReaderOfAUsualOrderIs() {
        assertThat(flood(Shop.order(0, 4, ""))).containsOnly(200);
    }
}

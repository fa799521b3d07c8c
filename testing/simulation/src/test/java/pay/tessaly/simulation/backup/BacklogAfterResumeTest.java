package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Between the resume and the finish, shops offer far more than the gateway's rate limit allows. */
class BacklogAfterResumeTest {
    private static final int CAPACITY = 100;
    private static final int CALLS_OF_A_CHECKOUT = 4;
    private static final int SECONDS = 30;
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok",
             "legs": [{"seller": "a", "amount": 10}, {"seller": "b", "amount": 10}]}""";

    private final Shop shop = new Shop();
    private final List<String> accepted = new ArrayList<>();
    private int offered;

    @ParameterizedTest
    @ValueSource(ints = {125, 500})
    void aRequestThatIsRefusedCostsNoSearch(int perS) {
        shop.sell("c", "a");
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        String weather = "{\"preset\": \"healthy\", \"capacity\": " + CAPACITY + '}';
        assertThat(shop.world.gateway().control("PUT", "/sim/weather", weather).status())
                .isEqualTo(200);
        offer(perS);
        int before = accepted.size();
        AtomicInteger searches = new AtomicInteger();
        shop.world.gateway().intercept(request -> {
            searches.addAndGet(request.target().matches(".*reference=.*:a:.*") ? 1 : 0);
            return null;
        });
        offer(perS);

        assertThat(searches.get()).isLessThan(SECONDS * CAPACITY / 2);
        assertThat(accepted.size() - before).isGreaterThan(SECONDS * CAPACITY / CALLS_OF_A_CHECKOUT / 2);
        shop.world.time().passMs(60_000);
        assertThat(accepted).allSatisfy(path -> assertThat(timeOf(path)).isLessThan(Duration.ofSeconds(30)));
    }

    private void offer(int perS) {
        for (int number = 0; number < perS * SECONDS; number++) {
            String path = "/v1/checkouts/c" + offered++;
            shop.world.time().afterMs(number * 1000L / perS, () -> submit(path));
        }
        shop.world.time().passMs(SECONDS * 1000L);
    }

    private void submit(String path) {
        shop.world.client().call("PUT", path, ORDER, reply -> {
            if (reply.isSuccess()) {
                accepted.add(path);
            }
        });
    }

    private Duration timeOf(String path) {
        JsonNode checkout = shop.world.client().get(path);
        return Duration.between(
                Instant.parse(checkout.path("created_at").asString()),
                Instant.parse(checkout.path("finished_at").asString()));
    }
}

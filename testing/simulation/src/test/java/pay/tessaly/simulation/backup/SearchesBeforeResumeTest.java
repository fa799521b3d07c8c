package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery has far more to search for than the gateway's rate limit allows at once. */
class SearchesBeforeResumeTest {
    /** A hold, its void, and two captures with their reversals. Then a scheduled payout for each of the two sellers. */
    private static final int SEARCHES_OF_A_SALE = 8;

    private static final long OUTWAITED_S = 65;
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok",
             "legs": [{"seller": "a%d", "amount": 1000}, {"seller": "b%d", "amount": 1000}]}""";

    private final Shop shop = new Shop();

    @ParameterizedTest
    @CsvSource({"10, 100", "50, 500"})
    void theyEndAboutAsSoonAsThatLimitAllows(int capacity, int sales) {
        shop.call("PUT", "/v1/payout-schedules/daily", "{\"currency\": \"USD\", \"every_s\": 86400}");
        shop.backUp();
        IntStream.range(0, sales).forEach(sale -> shop.sell("c" + sale, "a" + sale, "b" + sale));
        shop.restoreAndPromote();
        String weather = "{\"preset\": \"healthy\", \"capacity\": " + capacity + '}';
        assertThat(shop.world.gateway().control("PUT", "/sim/weather", weather).status())
                .isEqualTo(200);
        for (int sale = 0; sale < sales; sale++) {
            shop.world.client().insist("PUT", "/v1/checkouts/c" + sale, ORDER.formatted(sale, sale), _ -> {});
        }
        long leastS = (long) sales * SEARCHES_OF_A_SALE / capacity;
        shop.world.time().passMs(1000 * (OUTWAITED_S + leastS * 3 / 2));

        assertThat(shop.world.client().get("/v1/restore").path("can_resume").asBoolean())
                .isTrue();
        assertThat(shop.payable("b" + (sales - 1))).isEqualTo(1000);
    }
}

package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve shards search for spare holds while the gateway refuses everything for three seconds. */
class BriefOutageTest extends ShopWorld {
    private int authorizations;

    BriefOutageTest() {
        super(12, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"async\": 0", "\"latency_ms\": {\"p50\": 2000, \"p99\": 2500}"})
    void paymentsGoOnWithinFiveSeconds(String beforeTheOutage) {
        weather("\"error_500_before\": 0.4");
        shop.sell(100, 12_000);
        weather(beforeTheOutage);
        shop.sell(100, 5000);
        answer(_ -> true, 503);
        shop.sell(100, 3000);
        answer(_ -> false, 503);
        weather("\"async\": 0");
        shop.sell(100, 5000);

        world.gateway()
                .onCall((_, request) -> authorizations += request.target().equals("/v1/authorizations") ? 1 : 0);
        shop.sell(100, 3000);

        assertThat(authorizations).isGreaterThan(270);
    }
}

package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunPaceTest {
    private static final int SELLERS = 4000;

    private final TwoPayers shop = new TwoPayers();

    @Test
    void aRunThatChoosesItsGatewaysReachesItsPace() {
        expectARunToEndSoon(0);
    }

    @Test
    void alsoIfItsNodesAreDistant() {
        expectARunToEndSoon(50);
    }

    private void expectARunToEndSoon(long oneWayMs) {
        for (int first = 0; first < SELLERS; first += 50) {
            List<String> legs = IntStream.range(first, first + 50)
                    .mapToObj("{'seller':'s%d','amount':1000}"::formatted)
                    .toList();
            for (int gateway = 1; gateway <= 2; gateway++) {
                shop.call(
                        "PUT",
                        "/v1/checkouts/c%d-%d?wait=9".formatted(gateway, first),
                        "{'shopper':'u','currency':'USD','payment_methods':[{'gateway':'gateway-%d','token':'tok'}],'legs':%s}"
                                .formatted(gateway, legs));
            }
        }

        shop.world.wires().setDistance((_, _) -> oneWayMs);
        shop.startRun("r");
        shop.time.passMs(15_000);

        assertThat(shop.run("r")).isEqualTo("completed " + 2000L * SELLERS);
    }
}

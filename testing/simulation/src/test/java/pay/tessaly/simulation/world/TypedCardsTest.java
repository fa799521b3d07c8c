package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TypedCardsTest {
    private final ApiWorld api = new ApiWorld();
    private int holds;

    private int statusWith(String reason) {
        return api.call("PUT /v1/sellers/s/payout-holds/h%d {'reason':'%s'}".formatted(++holds, reason))
                .status();
    }

    @Test
    void aReasonHoldsNoCardInTheFormOfAShortId() {
        assertThat(Stream.of("see cc30569309025904", "CC4242424242424242122028", "4242424242424242exp1228cvv"))
                .map(this::statusWith)
                .containsOnly(422);
        assertThat(Stream.of(
                        "order cc305693-0902-5904-8242-424242424242",
                        "order 67a1f0c24242424242424242",
                        "span 00f067aa0ba902b7",
                        "trace cc305693090259040000aa0ba902b7ff"))
                .map(this::statusWith)
                .containsOnly(200);
    }
}

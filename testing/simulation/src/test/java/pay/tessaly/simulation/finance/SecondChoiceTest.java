package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** The second gateway fails some authorizations, and then gets no order that could show it well again. */
class SecondChoiceTest {
    private static final int ORDERS = 9;

    private final TwoPayers shop = new TwoPayers();

    @Test
    void itTakesOverOnceItHasRecovered() {
        shop.gateway(2)
                .intercept(request -> request.target().equals("/v1/authorizations")
                        ? new Response(503, Headers.NONE, new byte[0])
                        : null);
        order("early", 2, 1);
        shop.time.passMs(15_000);
        shop.gateway(2).intercept(_ -> null);

        shop.gateway(1).intercept(_ -> Response.NO_ANSWER);
        order("late", 1, 2);
        shop.time.passMs(40_000);

        assertThat(IntStream.range(0, ORDERS))
                .map(each -> shop.world
                        .client()
                        .get("/v1/checkouts/late" + each)
                        .path("status")
                        .asString())
                .containsOnly("completed");
    }

    private void order(String prefix, int first, int second) {
        String order = """
                {"shopper": "u", "currency": "USD", "legs": [{"seller": "s", "amount": 1000}], "payment_methods":
                 [{"gateway": "gateway-%d", "token": "tok"}, {"gateway": "gateway-%d", "token": "tok"}]}""".formatted(first, second);
        IntStream.range(0, ORDERS).forEach(each -> shop.call("PUT", "/v1/checkouts/" + prefix + each, order));
    }
}

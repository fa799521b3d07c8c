package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Response;

/** A payout's first request is lost as a brownout of five minutes begins, at an adapter that closes no keys. */
class BrownoutReplayTest extends DoubtWorld {
    private void loseItsCopies(int run) {
        time.passMs(137L * run);
        weather("""
                "latency_ms": {"p50": 800, "p99": 4000}, "drop_request": 0.12, "drop_response": 0.12, "late": 0.06, "late_ms": [5000, 30000]""");
        for (int number = 0; number < 1100; number++) {
            String path = CHECKOUT + number;
            time.afterMs(200L * number, () -> world.client().call(world.anyMachine(), "PUT", path, """
                    {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "c", "amount": 10}]}""", _ -> {}));
        }
        time.passMs(20_000);
        answer(request -> request.target().equals("/v1/payouts"), Response.NO_ANSWER);
        payOut();
        time.passMs(11_000);
        heal();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void itIsRepeatedInTheBrownout(int run) {
        loseItsCopies(run);
        long copies = sent("/v1/payouts");

        time.passMs(180_000);

        assertThat(sent("/v1/payouts")).isGreaterThan(copies);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void itEndsWithinAMinuteOfTheHeal(int run) {
        loseItsCopies(run);
        time.passMs(4000L * run);

        weather("\"latency_ms\": {\"p50\": 450, \"p99\": 2000}");
        time.passMs(59_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
    }
}

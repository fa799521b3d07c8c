package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order at every limit, at a gateway with the longest ids. */
class LargestOrderTest extends DoubtWorld {
    @ParameterizedTest
    @CsvSource({
        "automatic, tok, completed",
        "automatic, tok_decline_second_capture, compensated",
        "manual, tok, authorized"
    })
    void endsAndIsCopiedToAnEmptyDisk(String capture, String token, String status) {
        world.gateway().control("PUT", "/sim/ids", "{\"length\": 255}");
        String funding = each(10, source -> "{\"source\": \"%s\", \"amount\": 10}".formatted(longName(source)));
        String legs = each(
                50, leg -> "{\"seller\": \"%s\", \"amount\": 1000, \"funding\": %s}".formatted(longName(leg), funding));
        world.client().await("PUT", CHECKOUT, """
                {"shopper": "u", "currency": "USD", "capture": "%s", "payment_method": "%s", "legs": %s}""".formatted(capture, token, legs));
        time.passMs(20_000);
        assertThat(status(CHECKOUT)).isEqualTo(status);

        for (Machine machine : world.machines()) {
            machine.wipe();
            machine.start();
            time.passMs(20_000);
        }
        assertThat(status(CHECKOUT)).isEqualTo(status);
    }

    private static String longName(int number) {
        return "x".repeat(62) + (10 + number);
    }

    private static String each(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(",", "[", "]"));
    }
}

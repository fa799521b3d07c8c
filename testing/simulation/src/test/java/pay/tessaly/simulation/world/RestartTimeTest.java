package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.Weather;

/** The waits after all nodes start together. Simulated code takes no time, so these are the protocol's own, and the gateway's. */
class RestartTimeTest {
    private static final long GATEWAY_MS = 450;
    private static final String LEGS = IntStream.range(0, 50)
            .mapToObj(seller -> "{\"seller\":\"s" + seller + "\",\"amount\":100}")
            .collect(Collectors.joining(","));

    /** The larger fills more than a page of the feed. */
    @ParameterizedTest
    @ValueSource(ints = {2, 450})
    void everyShardServesAfterAFewRequestsForTheFeed(int orders) {
        Timeline time = new Timeline(1, null);
        World world = new World(time, new Shape(3, 0, 1, 2, 2, 1 << 24, 86_400_000, 0));
        world.watchGateway();
        world.found();
        world.endFaultyTime();
        world.gateway().setWeather(Weather.INSTANT);
        for (int order = 0; order < orders; order++) {
            world.client().await("PUT", "/v1/checkouts/c" + order + "?wait=5", """
                    {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [%s]}""".formatted(LEGS));
        }
        time.passMs(15_000);
        world.machines().forEach(Machine::kill);
        time.passMs(5000);
        world.gateway()
                .setWeather(Weather.parse("{\"latency_ms\": {\"p50\": %d, \"p99\": %1$d}}".formatted(GATEWAY_MS)));

        long startedMs = time.nowMs();
        world.machines().forEach(Machine::start);
        List<Reply> answers = new ArrayList<>();
        List<String> reads = List.of("/v1/accounts/platform:fees?currency=USD", "/v1/checkouts/c0", "/v1/checkouts/c1");
        reads.forEach(read -> ask(world, read, answers));
        time.passUntil(() -> answers.size() == reads.size(), 20_000);

        assertThat(answers).allMatch(Reply::isSuccess);
        assertThat(time.nowMs() - startedMs).isLessThan(8 * GATEWAY_MS);
    }

    private static void ask(World world, String target, List<Reply> answers) {
        world.client().call("GET", target, "", reply -> {
            if (reply.isRetriable()) {
                world.time().afterMs(20, () -> ask(world, target, answers));
            } else {
                answers.add(reply);
            }
        });
    }
}

package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.shard.ShardKinds;
import tools.jackson.databind.JsonNode;

/** Failures' rows that lack their references, where a row's id and its checkout mostly belong to different shards. */
class BareFailuresOnManyShardsTest {
    private static final int SALES = 24;

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 0, 1, 3, 2, 20_000, 86_400_000, 0));

    /** The rows come this long after the splits are asked for, if any are. */
    @ParameterizedTest
    @CsvSource({
        "true, 3, 0",
        "true, 6, 0",
        "true, 6, 1000",
        "true, 6, 3000",
        "true, 6, 60000",
        "false, 3, 0",
        "false, 6, 0",
        "false, 6, 3000",
        "false, 6, 60000"
    })
    void eachCountsOnce(boolean readsShowReferences, int shards, long afterMs) {
        world.found();
        for (int sale = 0; sale <= SALES; sale++) {
            world.client().await("PUT", "/v1/checkouts/c" + sale + "?wait=10", """
                    {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 1000}]}""");
        }
        time.passMs(10_000);
        List<String[]> captures = world.gateway()
                .settlements()
                .lines()
                .skip(2)
                .map(row -> row.split(","))
                .toList();
        StringBuilder feed = new StringBuilder(world.gateway().settlements());
        for (String[] capture : captures) {
            feed.append(
                    "%d,%s,capture_failure,,,USD,1000,t\n".formatted(Long.parseLong(capture[0]) + SALES, capture[1]));
        }
        world.client().await("PUT", "/v1/cluster/checkout-shards", "{\"count\": " + shards + "}");
        time.passMs(afterMs);

        world.gateway()
                .intercept(request -> !readsShowReferences && request.target().startsWith("/v1/operations/")
                        ? DoubtWorld.json(404, "{}")
                        : DoubtWorld.pageOf(feed.toString(), request));
        time.passMs(readsShowReferences ? 0 : 30_000);
        if (!readsShowReferences) {
            captures.forEach(capture -> world.gateway().callBack("""
                    {"operation": {"id": "%s", "type": "capture", "status": "declined", "reference": "%s",
                     "parent": "%s", "currency": "USD", "amount": 1000}}""".formatted(capture[1], capture[3], capture[4])));
        }
        time.passMs(90_000);

        assertThat(world.placement().orElseThrow().shards(ShardKinds.CHECKOUT)).hasSize(shards);
        assertThat(world.client().get("/v1/late-facts").path("late_facts")).hasSize(SALES);
        assertThat(world.client()
                        .get("/v1/reconciliation/breaks?status=" + (readsShowReferences ? "all" : "open"))
                        .path("breaks"))
                .isEmpty();
        JsonNode status = world.client().get("/v1/reconciliation");
        assertThat(Stream.of("/currencies/0/clearing", "/currencies/0/gateway", "/feeds/0/balances/0/amount"))
                .allSatisfy(
                        field -> assertThat(status.at(field).asLong()).as(field).isEqualTo(1000));
    }
}

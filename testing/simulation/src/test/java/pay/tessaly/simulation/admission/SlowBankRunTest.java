package pay.tessaly.simulation.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import tools.jackson.databind.JsonNode;

/** All sellers are on one ledger shard of 40, whose share of a run's payouts under way is 600. */
class SlowBankRunTest extends ShopWorld {
    private static final int SELLERS = 1500;
    private static final String RUN = "/v1/payout-runs/r";

    SlowBankRunTest() {
        super(1, 40);
    }

    @Test
    void aRunReachesEverySellerWhileTheBankKeepsItsPayouts() {
        creditSellersOfOneShard();
        front.keepPayoutsPending(true);
        world.client().await("PUT", RUN, "{\"currency\": \"USD\"}");
        time.passMs(25_000);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(90_000);
        assertThat(world.client().get(RUN).at("/pending/count").asInt()).isEqualTo(SELLERS);

        front.keepPayoutsPending(false);
        time.passMs(60_000);
        JsonNode run = world.client().get(RUN);
        assertThat(run.path("status").asString() + ' ' + run.at("/paid/count")).isEqualTo("completed " + SELLERS);
    }

    @Test
    void andWhileMoreThanItsShareAwaitAnOperator() {
        creditSellersOfOneShard();
        Set<String> spoiled = new HashSet<>();
        var storedError = new Response(500, Headers.JSON, "{\"code\": \"internal_error\"}".getBytes(UTF_8));
        world.gateway().intercept(request -> {
            String key = request.headers().get("idempotency-key");
            if (key != null && spoiled.size() < 700) {
                spoiled.add(key);
            }
            return spoiled.contains(key) ? storedError : null;
        });
        world.client().await("PUT", RUN, "{\"currency\": \"USD\"}");
        time.passMs(60_000);

        JsonNode run = world.client().get(RUN);
        assertThat(run.at("/pending/count") + " and " + run.at("/paid/count")).isEqualTo("700 and 800");
    }

    private void creditSellersOfOneShard() {
        Placement placement = world.placement().orElseThrow();
        List<String> legs = IntStream.iterate(0, each -> each + 1)
                .mapToObj(each -> "s" + each)
                .filter(seller ->
                        placement.owner(ShardKinds.LEDGER, seller).equals(placement.owner(ShardKinds.LEDGER, "s0")))
                .limit(SELLERS)
                .map("{\"seller\": \"%s\", \"amount\": 1000}"::formatted)
                .toList();
        for (int first = 0; first < SELLERS; first += 50) {
            world.client()
                    .await(
                            "PUT",
                            "/v1/checkouts/c" + first + "?wait=5",
                            "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", \"legs\": %s}"
                                    .formatted(legs.subList(first, first + 50)));
        }
    }
}

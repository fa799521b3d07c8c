package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;

/** A slow gateway leaves many calls open. The simulation itself fails any turn that goes through them all. */
class BacklogTest extends ShopWorld {
    private static final int LEGS = 50;
    private static final int ORDERS = 520;
    private static final int READERS = 1100;

    @Test
    void aNewLeaderTakesABacklogOverAndMakesEachCallOnce() {
        openBacklog();
        leader().kill();
        weather("\"async\": 0");
        time.passMs(30_000);

        expectEachPaidOnce();
    }

    @Test
    void aLeaderThatIsCutOffGivesABacklogUp() {
        openBacklog();
        Runnable thaw = leader().freeze();
        time.passMs(2000);
        thaw.run();
        weather("\"async\": 0");
        time.passMs(30_000);

        expectEachPaidOnce();
    }

    @Test
    void readersOfTheStuckListShareAWalkAndSeeEveryCheckout() {
        openBacklog();
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < READERS; i++) {
            world.client()
                    .call(world.machines().getFirst(), "GET", "/v1/stuck-checkouts?for_s=0&limit=1", "", replies::add);
        }
        time.passMs(4000);

        assertThat(replies).hasSize(READERS).anyMatch(reply -> reply.status() == 429);
        assertThat(replies).filteredOn(Reply::isSuccess).isNotEmpty().allSatisfy(reply -> {
            assertThat(reply.body().path("total").asInt()).isEqualTo(ORDERS);
            assertThat(reply.body().path("checkouts")).hasSize(1);
        });
    }

    @Test
    void admissionCountsTheCapturesThatOpenAuthorizationsWillBring() {
        slowGateway(25_000);
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 5500; i++) {
            Shop.Call order = order(i);
            time.afterMs(i / 2, () -> world.client().call("PUT", order.target(), order.json(), replies::add));
        }
        time.passMs(4000);

        assertThat((1 + LEGS) * replies.stream().filter(Reply::isSuccess).count())
                .isBetween(240_000L, 260_000L);
    }

    @Test
    void aRestartComparesFullPagesOfTheFeed() {
        answer(request -> request.target().startsWith("/v1/settlements"), 503);
        shop.runJob(250, BacklogTest::order);
        time.passMs(5000);
        world.machines().forEach(Machine::kill);
        answer(_ -> false, 503);
        world.machines().forEach(Machine::start);
        long restartedMs = time.nowMs();
        time.passMs(10_000);

        Reply sale = world.client().await("PUT", "/v1/checkouts/new?wait=5", Shop.order(0, 1, ""));
        assertThat(sale.text("status")).isEqualTo("completed");
        assertThat(time.nowMs() - restartedMs).isLessThan(11_000);
    }

    private void openBacklog() {
        slowGateway(3000);
        shop.runJob(ORDERS, BacklogTest::order);
        slowGateway(20_000);
        time.passMs(4000);
    }

    private void slowGateway(int latencyMs) {
        world.gateway()
                .setWeather(Weather.parse(
                        "{\"latency_ms\": {\"p50\": %d, \"p99\": %d}}".formatted(latencyMs, latencyMs + 100)));
    }

    private static Shop.Call order(int number) {
        return new Shop.Call("PUT", "/v1/checkouts/c" + number, Shop.order(0, LEGS, ""));
    }

    private Machine leader() {
        int shard = world.placement()
                .orElseThrow()
                .shards(ShardKinds.CHECKOUT)
                .getFirst()
                .id();
        return world.machines().stream()
                .filter(each -> each.leads(shard))
                .findFirst()
                .orElseThrow();
    }

    private void expectEachPaidOnce() {
        shop.expectAll(ORDERS, i -> order(i).target(), "completed");
        assertThat(world.gateway().operations()).hasSize(ORDERS * (1 + LEGS));
    }
}

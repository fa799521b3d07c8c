package pay.tessaly.simulation.admission;

import java.net.URI;
import java.time.Instant;
import java.util.List;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** More shoppers wait at their challenges than a small gateway could be asked about. Nothing else may suffer for it. */
public record WaitingCrowd(World world) implements Scenario {
    private static final int SHOPPERS = 2000;
    private static final int CAPACITY_PER_S = 50;

    /** More than the nodes' clocks are wrong by. */
    private static final int MARGIN_MS = 150;

    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_3ds", "timeout_s": 20,
             "three_d_secure": {"return_url": "shop://back", "timeout_s": 3600}, "legs": [{"seller": "a", "amount": 5}]}""";

    @Override
    public void inspect() {
        Timeline time = world.time();
        GatewayFront front = new GatewayFront(world);
        Shop shop = new Shop(world);
        world.gateway()
                .setWeather(Weather.parse("{\"lose_callback\": 1, \"latency_ms\": {\"p50\": 200, \"p99\": 400}}"));
        List<Reply> waiting =
                shop.runJob(SHOPPERS, i -> new Shop.Call("PUT", "/v1/checkouts/w" + i + "?wait=9", ORDER));

        // While the gateway has room, a pass that nobody reports is found within the minute.
        expectFound(shop, waiting.subList(1, 100));

        front.limit(CAPACITY_PER_S);
        shop.expectAccepted(0.97, 0.3 * CAPACITY_PER_S, 70_000, "beside waiting shoppers");
        Reply back = pass(waiting.getFirst());
        Reply resumed = world.client().await("POST", "/v1/checkouts/" + back.text("id") + "/resume?wait=9", "");
        Violation.unless(resumed.text("status").equals("completed"), "a shopper who is back had to wait: %s", resumed);
        Violation.unless(
                world.client().get("/v1/stuck-checkouts").findValues("status").isEmpty(), "checkouts are stuck");

        // Deadlines don't wait behind the reads that there is no room for.
        String brief = ORDER.replace("3600", "5");
        world.client().await("PUT", "/v1/checkouts/brief?wait=9", brief);
        time.passMs(15_000);
        shop.expectAll(1, _ -> "/v1/checkouts/brief", "compensated");

        // Nor does a limit that has ended slow the search for unreported passes.
        front.limit(1e9);
        time.passMs(60_000);
        expectFound(shop, waiting.subList(100, 200));
        expectDeadlineIsExact(shop, "unlimited");

        front.limit(CAPACITY_PER_S);
        shop.expectAccepted(0.97, 0.3 * CAPACITY_PER_S, 35_000, "when the limit is back");
        expectDeadlineIsExact(shop, "limited");
        shop.expectAllCompleted();
    }

    private void expectFound(Shop shop, List<Reply> silent) {
        silent.forEach(this::pass);
        world.time().passMs(55_000);
        shop.expectAll(silent.size(), i -> "/v1/checkouts/" + silent.get(i).text("id"), "completed");
    }

    /** Nobody reports these passes, and no read falls due before the deadline. One is just in time, and one just late. */
    private void expectDeadlineIsExact(Shop shop, String id) {
        String path = "/v1/checkouts/" + id;
        for (int lateMs : List.of(-MARGIN_MS, MARGIN_MS)) {
            Reply waiting = world.client().await("PUT", path + lateMs + "?wait=9", ORDER.replace("3600", "5"));
            long expiresMs = Instant.parse(
                            waiting.body().at("/action/expires_at").asString())
                    .toEpochMilli();
            world.time()
                    .passMs(expiresMs
                            + lateMs
                            - Timeline.EPOCH_MS
                            - world.time().nowMs());
            pass(waiting);
            world.time().passMs(15_000);
            shop.expectAll(1, _ -> path + lateMs, lateMs < 0 ? "completed" : "compensated");
        }
    }

    private Reply pass(Reply waiting) {
        Violation.unless(
                waiting.text("status").equals("requires_action"), "it should wait for its shopper: %s", waiting);
        String page = URI.create(waiting.body().at("/action/url").asString()).getPath();
        world.gateway().control("POST", page + "/pass", "");
        return waiting;
    }
}

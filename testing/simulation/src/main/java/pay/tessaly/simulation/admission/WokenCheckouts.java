package pay.tessaly.simulation.admission;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Large orders wait on disk at the first of two gateways, and would take half of the heap. It then stops answering captures and voids, and
 * something wakes them all. Only as many as fit may leave the disk, and the second gateway's orders, captures and expiries must go on.
 */
public final class WokenCheckouts implements Scenario {
    /** What wakes them. */
    public enum Part {
        EXPIRY,
        LATE_CAPTURES,
        CANCELS,
        CANCELS_OF_ALL_LEGS_AT_ONCE,
        SLOW_READS_OF_RETURNS,
        EXPIRY_OF_CHALLENGES
    }

    private static final long HEAP_BYTES = 7 << 20;
    private static final int LEGS = 20;
    private static final int ORDERS = 110;

    /** Just under a third of the heap, at 32 KB each. */
    private static final int MOST_AWAKE = 74;

    /** An eighth of the heap. */
    private static final int MOST_EXPIRING = 28;

    private static final int SHIPPED = 5;
    private static final String MANUAL = "\"capture\": \"manual\",";
    private static final String HELD = "?wait=9&until=authorized";

    private final World world;
    private final Timeline time;
    private final Shop shop;
    private final CardGateway sick;

    public WokenCheckouts(World world) {
        this.world = world;
        time = world.time();
        shop = new Shop(world);
        sick = world.gateways().getFirst();
    }

    public static void setUp(World world) {
        world.addGateway();
        world.gateways().getLast().allowOneCapture();
        world.gateways().getLast().state("{\"hold_ms\": 120000}");
    }

    @Override
    public void inspect() {
        world.machines().forEach(each -> {
            each.kill();
            world.setHeapBytes(each.name(), HEAP_BYTES);
            each.start();
        });
        time.passMs(10_000);
        Part part = Part.values()[(int) (time.seed() % Part.values().length)];
        park(part);
        String parkedStatus = world.client().get(path(0)).path("status").asString();
        for (int i = 0; i < SHIPPED; i++) {
            expect(world.client().await("PUT", "/v1/checkouts/shipped" + i + HELD, smallOrder(MANUAL)), "authorized");
            world.client().await("POST", "/v1/checkouts/shipped" + i + "/legs/s0/capture", "");
        }
        sick.intercept(request -> request.target().matches(".*/(voids|captures)") ? Response.NO_ANSWER : null);
        time.passMs(65_000);
        wake(part);
        time.passMs(35_000);

        shop.expectAll(SHIPPED, i -> "/v1/checkouts/shipped" + i, "completed");
        expect(once("PUT", "/v1/checkouts/new?wait=9", smallOrder("")), "completed");
        expect(once("PUT", "/v1/checkouts/held" + HELD, smallOrder(MANUAL)), "authorized");
        expect(once("POST", "/v1/checkouts/held/capture?wait=9", ""), "completed");
        long awake = readAll().stream()
                .filter(each -> !each.text("status").equals(parkedStatus))
                .count();
        time.count("checkouts that left the disk", awake);
        int most = part == Part.EXPIRY ? MOST_EXPIRING : MOST_AWAKE;
        Violation.unless(awake > 0 && awake <= most, "%s: %s of %s checkouts left the disk", part, awake, ORDERS);

        sick.intercept(_ -> null);
        time.passMs(120_000);
        readAll()
                .forEach(each -> Violation.unless(
                        each.body().hasNonNull("finished_at")
                                || part == Part.CANCELS
                                || part == Part.CANCELS_OF_ALL_LEGS_AT_ONCE,
                        "a checkout is still open after the outage: %s",
                        each.text("status")));
    }

    private void park(Part part) {
        String more = switch (part) {
            case EXPIRY, LATE_CAPTURES -> {
                sick.state("{\"hold_ms\": 60000}");
                yield MANUAL;
            }
            case CANCELS, CANCELS_OF_ALL_LEGS_AT_ONCE -> MANUAL;
            case SLOW_READS_OF_RETURNS -> challenge(3600);
            case EXPIRY_OF_CHALLENGES -> challenge(60);
        };
        String funding = IntStream.range(0, 10)
                .mapToObj("{\"source\": \"%064d\", \"amount\": 10}"::formatted)
                .collect(Collectors.joining(","));
        String order = at(1, more.equals(MANUAL) ? "tok" : "tok_3ds", Shop.order(0, LEGS, more))
                .replace("1000}", "1000, \"funding\": [" + funding + "]}");
        List<Reply> parked = shop.startJob(ORDERS, 10, i -> new Shop.Call("PUT", path(i), order));
        Violation.unless(time.passUntil(() -> parked.size() == ORDERS, 20_000), "the orders weren't taken");
        time.passMs(2000);
    }

    private static String challenge(int timeoutS) {
        return "\"three_d_secure\": {\"return_url\": \"shop://back\", \"timeout_s\": %d},".formatted(timeoutS);
    }

    private void wake(Part part) {
        switch (part) {
            case EXPIRY, EXPIRY_OF_CHALLENGES -> {}
            case LATE_CAPTURES -> postToAll(50, "/capture");
            case CANCELS -> postToAll(50, "/cancel");
            case CANCELS_OF_ALL_LEGS_AT_ONCE -> {
                shop.runJob(
                        ORDERS * (LEGS - 2),
                        i -> new Shop.Call("POST", path(i % ORDERS) + "/legs/s" + (2 + i / ORDERS) + "/cancel", ""));
                postToAll(50, "/legs/s0/cancel", "/legs/s1/cancel");
            }
            case SLOW_READS_OF_RETURNS -> {
                sick.setWeather(Weather.parse("{\"lose_callback\": 1}"));
                readAll()
                        .forEach(each -> sick.control(
                                "POST",
                                URI.create(each.body()
                                                        .path("action")
                                                        .path("url")
                                                        .asString())
                                                .getPath() + "/pass",
                                ""));
                sick.holdAnswers(request -> request.method().equals("GET") ? 800 : 0);
                postToAll(2, "/resume");
            }
        }
    }

    /** One checkout's calls go to one node, so that they mostly reach its leader together. */
    private void postToAll(long gapMs, String... verbs) {
        for (int i = 0; i < ORDERS; i++) {
            Machine node = time.any(world.machines());
            for (String verb : verbs) {
                world.client().call(node, "POST", path(i) + verb, "", _ -> {});
            }
            time.passMs(gapMs);
        }
    }

    private List<Reply> readAll() {
        return shop.runJob(ORDERS, i -> new Shop.Call("GET", path(i), ""));
    }

    private static String path(int number) {
        return "/v1/checkouts/large" + number;
    }

    private static String smallOrder(String more) {
        return at(2, "tok", Shop.order(0, 2, more));
    }

    private static String at(int gateway, String token, String order) {
        return order.replace(
                "\"payment_method\": \"tok\"",
                "\"payment_methods\": [{\"gateway\": \"gateway-%d\", \"token\": \"%s\"}]".formatted(gateway, token));
    }

    /** A refusal isn't repeated. */
    private Reply once(String method, String target, String json) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(method, target, json, replies::add);
        time.passUntil(() -> !replies.isEmpty(), 60_000);
        return replies.getFirst();
    }

    private static void expect(Reply reply, String status) {
        Violation.unless(reply.text("status").equals(status), "at the healthy gateway, not %s: %s", status, reply);
    }
}

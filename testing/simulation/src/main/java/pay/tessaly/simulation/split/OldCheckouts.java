package pay.tessaly.simulation.split;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.check.TrueOwners;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Makes checkouts and holds, takes a cursor, and splits twice. The first time, the directory is kept from hearing that
 * the child has taken over. The second time, a node is dead afterwards. All that is old must work as before.
 */
public final class OldCheckouts implements Scenario {
    private static final int CHECKOUTS = 16;
    private static final int FIRST_CHILD = 3;
    private static final long PATIENCE_MS = 30_000;

    private final World world;
    private final Timeline time;
    private final Client client;
    private final Splitter splitter;

    public OldCheckouts(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        splitter = Splitter.onDemand(world);
    }

    @Override
    public void inspect() {
        String cursor = client.get("/v1/events?after=now").path("next").asString();
        for (int each = 0; each < CHECKOUTS; each++) {
            expect("completed", "PUT", "c" + each + "?wait=9", order(1000, "automatic"));
            expect("authorized", "PUT", "h" + each + "?wait=9&until=authorized", order(1000, "manual"));
        }
        splitBehindTheDirectorysBack();
        refundAll("first", 600);
        world.wires().censorWith((_, _, packet) -> packet);
        splitter.await();
        splitter.askFor(4);
        splitter.await();
        Machine dead = world.anyMachine();
        dead.kill();
        refundAll("second", 200);
        for (int each = 0; each < CHECKOUTS; each++) {
            expect("completed", "POST", "h" + each + "/capture?wait=9", "");
        }
        dead.start();
        checkEvents(cursor);
        int calls = world.gateway().operations().size();
        Violation.unless(calls == 6 * CHECKOUTS, "the gateway has %d operations", calls);
    }

    static String order(int amount, String capture) {
        return """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "capture": "%s",
                 "legs": [{"seller": "s", "amount": %d}]}""".formatted(capture, amount);
    }

    private void expect(String status, String method, String path, String body) {
        Reply reply = client.await(method, "/v1/checkouts/" + path, body);
        Violation.unless(reply.text("status").equals(status), "expected %s: %s", status, reply);
    }

    private void splitBehindTheDirectorysBack() {
        splitter.askFor(2);
        Violation.unless(
                time.passUntil(() -> world.placement().orElseThrow().shards().size() > FIRST_CHILD, PATIENCE_MS),
                "no child was made");
        world.wires()
                .censorWith((_, _, packet) -> Censor.without(
                        packet,
                        message -> message.type() == Message.Type.WRITE && message.target() == Shard.DIRECTORY_ID));
        Violation.unless(
                time.passUntil(() -> TrueOwners.hasTakenOver(world, FIRST_CHILD), PATIENCE_MS),
                "the child never took over: %s%s",
                splitter.unfinished(),
                world);
        time.passMs(1000);
        time.count(
                "splits that the directory hadn't heard of",
                splitter.unfinished().isEmpty() ? 0 : 1);
    }

    /** @param left what may still be refunded afterwards */
    private void refundAll(String id, int left) {
        for (int each = 0; each < CHECKOUTS; each++) {
            expect("completed", "PUT", "c" + each, order(1000, "automatic"));
            Reply reused = client.await("PUT", "/v1/checkouts/c" + each, order(999, "automatic"));
            Violation.unless(reused.status() == 409, "an old id was taken for another order: %s", reused);
            String refunds = "c" + each + "/refunds/";
            expect("succeeded", "PUT", refunds + id + "?wait=9", "{\"seller\": \"s\", \"amount\": 400}");
            Reply tooMuch = client.await(
                    "PUT",
                    "/v1/checkouts/" + refunds + "over-" + id,
                    "{\"seller\": \"s\", \"amount\": " + (left + 1) + '}');
            Violation.unless(tooMuch.text("status").equals("failed"), "a refund overshot: %s", tooMuch);
        }
    }

    /** Small pages take from the shards in turn, and so would reach a child before its parent's end. */
    private void checkEvents(String from) {
        List<String> seen = new ArrayList<>();
        String cursor = from;
        for (boolean more = true; more; ) {
            JsonNode page = client.get("/v1/events?limit=2&after=" + cursor);
            page.path("events")
                    .valueStream()
                    .filter(event -> !event.path("type").asString().equals(EventTypes.AUDITED))
                    .forEach(event ->
                            seen.add(event.path("data").path("checkout").asString("")
                                    + '/'
                                    + event.path("data").path("id").asString()));
            cursor = page.path("next").asString();
            more = page.path("more").asBoolean();
        }
        IntStream.range(0, CHECKOUTS).mapToObj(each -> "c" + each).forEach(id -> {
            List<String> own = seen.stream()
                    .filter(event -> event.equals('/' + id) || event.startsWith(id + '/'))
                    .toList();
            Violation.unless(
                    own.equals(
                            List.of('/' + id, id + "/first", id + "/over-first", id + "/second", id + "/over-second")),
                    "the events of %s are %s",
                    id,
                    own);
        });
        Violation.unless(seen.size() == 7 * CHECKOUTS, "there are %d events", seen.size());
    }
}

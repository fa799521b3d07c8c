package pay.tessaly.simulation.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * One story for each way out of a shard, which seeds take in turn. The store refuses writes just before something
 * commits, and still answers the looks for the seal. That thing must not get out until the store has it, and then must.
 */
public final class GateStories implements Scenario {
    public static final int COUNT = 14;

    private static final String CHECKOUT = "/v1/checkouts/c1";
    private static final long HELD_MS = 6000;
    private static final long RELEASED_WITHIN_MS = 30_000;
    private static final long LATENCY_MS = 300;
    private static final Response UNAVAILABLE = new Response(503, Headers.NONE, new byte[0]);

    private final World world;
    private final Timeline time;
    private final List<Request> gatewayCalls = new ArrayList<>();
    private Runnable makeRoom = () -> {};

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(3, 0)
                .withShards(1, 2)
                .withLogSegmentBytes(20_000)
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(1);
    }

    static String order(String token) {
        return """
                {"shopper": "u", "currency": "USD", "payment_method": "%s", "legs": [{"seller": "a", "amount": 100}]}""".formatted(token);
    }

    public GateStories(World world) {
        this.world = world;
        time = world.time();
        Enabling.atOnce(world);
        world.gateway().onCall((_, request) -> gatewayCalls.add(request));
        setWeather("");
    }

    @Override
    public void inspect() {
        List<Runnable> stories = List.of(
                this::answerToAWrite,
                this::readOfACheckout,
                this::authorization,
                this::refund,
                this::outbox,
                this::webhook,
                this::notice,
                this::setting,
                this::split,
                this::spareHold,
                this::lateFailure,
                this::logWithoutItsBase,
                this::logAfterAGap,
                this::whatDoesNotWait);
        // The first leaders have gone where they are preferred by then.
        time.passMs(8000);
        stories.get(Math.floorMod(time.seed(), COUNT)).run();
    }

    private void answerToAWrite() {
        fillStore();
        requireHeld("an order's answer", succeeds("PUT", CHECKOUT, order("tok")));
    }

    private void readOfACheckout() {
        fillStore();
        world.client().call("PUT", CHECKOUT, order("tok"), _ -> {});
        time.passMs(100);
        requireHeld("a read of an order", succeeds("GET", CHECKOUT, ""));
    }

    private void authorization() {
        fillStore();
        world.client().call("PUT", CHECKOUT, order("tok"), _ -> {});
        requireHeld("an order's call", () -> hasSent("/v1/authorizations") || hasSent("/v1/captures"));
    }

    private void refund() {
        sell();
        fillStore();
        world.client().call("PUT", CHECKOUT + "/refunds/r1", "{\"seller\": \"a\", \"amount\": 10}", _ -> {});
        requireHeld("a refund's call", () -> hasSent("/v1/refunds"));
    }

    private void outbox() {
        world.client().await("PUT", CHECKOUT, order("tok"));
        fillStore();
        long before = historyOf(ShardKinds.LEDGER);
        requireHeld("a sale's entry", () -> historyOf(ShardKinds.LEDGER) > before);
    }

    private void webhook() {
        List<Request> events = new ArrayList<>();
        world.receiveWebhooks((request, respond) -> {
            events.add(request);
            respond.accept(new Response(204, Headers.NONE, new byte[0]));
        });
        world.client().await("PUT", "/v1/webhooks/shop", "{\"url\": \"http://shop/hooks\"}");
        time.passMs(3000);
        world.client().await("PUT", CHECKOUT, order("tok_decline"));
        fillStore();
        requireHeld("a webhook", () -> !events.isEmpty());
    }

    private void notice() {
        fillStore();
        world.client().call("PUT", "/v1/payout-holds/for-the-audit", "{\"reason\": \"an audit\"}", _ -> {});
        requireHeld(
                "a notice to another ledger shard",
                () -> leaders(ShardKinds.LEDGER).stream()
                        .allMatch(replica ->
                                new String(replica.machine().toBytes(), ISO_8859_1).contains("for-the-audit")));
    }

    private void setting() {
        fillStore();
        requireHeld("the answer to a change of settings", succeeds("POST", "/v1/intake/payouts/pause", ""));
    }

    /** Only the placement can't be stored, so a restore wouldn't know of the child. */
    private void split() {
        sell();
        makeRoom = world.store().refuseWrites(name -> name.contains("/placement/"));
        world.client().call("PUT", "/v1/cluster/checkout-shards", "{\"count\": 2}", _ -> {});
        Violation.unless(time.passUntil(() -> isSplitAt(Split.Stage.FILLING), 20_000), "no split starts");
        requireHeld("a split", () -> isSplitAt(Split.Stage.OWNING));
    }

    /** The first key's hold is hidden until the second's has committed. A restore that lacked this could adopt the first. */
    private void spareHold() {
        Predicate<Request> isSearch = request -> request.target().startsWith("/v1/operations?");
        Response nothing = new Response(200, Headers.JSON, "{\"operations\": []}".getBytes(UTF_8));
        world.gateway().intercept(request -> isSearch.test(request) ? nothing : null);
        setWeather(", \"error_500_after\": 1");
        world.client().await("PUT", CHECKOUT, order("tok"));
        time.passMs(LATENCY_MS / 2);
        setWeather("");
        Violation.unless(
                time.passUntil(
                        () -> gatewayCalls.stream()
                                .map(call -> call.headers().get("idempotency-key"))
                                .anyMatch(key -> key != null && key.endsWith(":2")),
                        120_000),
                "the authorization gets no second key");
        fillStore();
        time.passMs(2 * LATENCY_MS);
        world.gateway().intercept(_ -> null);
        time.passMs(30_000);
        requireHeld("the void of a spare hold", () -> hasSent("/v1/voids"));
    }

    /** A payout fails after it was paid. Its ledger shard hears by a callback, and tells the checkout shard of its id. */
    private void lateFailure() {
        sell();
        world.client().await("PUT", "/v1/sellers/a/payouts/p1?wait=5", "{\"currency\": \"USD\", \"amount\": 50}");
        time.passMs(20_000);
        world.gateway().intercept(request -> request.target().startsWith("/v1/settlements") ? UNAVAILABLE : null);
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(3000);
        String payout = world.gateway().operations().getLast().id();
        long before = historyOf(ShardKinds.CHECKOUT);
        // The callback's own commit is stored first. The store is full for the next, which books the failure.
        AtomicInteger writes = new AtomicInteger();
        makeRoom = world.store().refuseWrites(name -> name.contains("/log/") && writes.incrementAndGet() > 1);
        world.gateway().control("POST", "/sim/failures", "{\"operation\": \"" + payout + "\"}");
        requireHeld("a late failure's notice", () -> historyOf(ShardKinds.CHECKOUT) > before);
    }

    private void logWithoutItsBase() {
        makeRoom = world.store().refuseWrites(name -> name.contains("/base/"));
        int shard = world.placement()
                .orElseThrow()
                .shards(ShardKinds.CHECKOUT)
                .getFirst()
                .id();
        world.machines().stream().filter(machine -> machine.leads(shard)).forEach(Machine::kill);
        requireHeld("a new leader's answer", succeeds("PUT", CHECKOUT, order("tok")));
    }

    /** Only the next object of each node is refused. */
    private void logAfterAGap() {
        Map<String, String> refusedByFolder = new HashMap<>();
        makeRoom = world.store()
                .refuseWrites(name -> name.contains("/log/")
                        && name.equals(
                                refusedByFolder.computeIfAbsent(name.substring(0, name.lastIndexOf('/')), _ -> name)));
        world.client().call("PUT", "/v1/checkouts/c0", order("tok"), _ -> {});
        time.passMs(100);
        BooleanSupplier isAnswered = succeeds("PUT", CHECKOUT, order("tok"));
        // Before the node is found to fail alone, and another takes over.
        Violation.unless(!time.passUntil(isAnswered, 1500), "an answer got out over a gap in the log");
        makeRoom.run();
        Violation.unless(
                time.passUntil(isAnswered, RELEASED_WITHIN_MS), "an answer stays held though the gap is filled");
    }

    /** What is stored can be read, and so can a completion that rests only on the ledger's stored entries. */
    private void whatDoesNotWait() {
        sell();
        fillStore();
        world.client().call("PUT", "/v1/checkouts/c2", order("tok"), _ -> {});
        time.passMs(HELD_MS);
        List<Reply> replies = new ArrayList<>();
        world.client().call("GET", CHECKOUT, "", replies::add);
        world.client().call("PUT", "/v1/cluster/nodes/n0/drain", "", replies::add);
        time.passMs(1000);
        Violation.unless(
                replies.size() == 2 && replies.stream().noneMatch(Reply::isRetriable),
                "a stored checkout or a drain waits for the store: %s",
                replies);
        time.count("answers while the store is full", replies.size());
    }

    private void sell() {
        Reply reply = world.client().await("PUT", CHECKOUT + "?wait=5", order("tok"));
        Violation.unless(reply.text("status").equals("completed"), "nothing was sold: %s", reply);
        time.passMs(100);
    }

    private void fillStore() {
        makeRoom = world.store().refuseWrites(_ -> true);
    }

    private void requireHeld(String what, BooleanSupplier isOut) {
        Violation.unless(!time.passUntil(isOut, HELD_MS), "%s got out before the archive had it", what);
        makeRoom.run();
        Violation.unless(time.passUntil(isOut, RELEASED_WITHIN_MS), "%s stays held though the store is back", what);
        time.count("held at the gate: " + what, 1);
    }

    private BooleanSupplier succeeds(String method, String target, String json) {
        List<Reply> replies = new ArrayList<>();
        world.client().insist(method, target, json, replies::add);
        return () -> replies.stream().anyMatch(Reply::isSuccess);
    }

    private boolean hasSent(String path) {
        return gatewayCalls.stream().anyMatch(call -> call.target().equals(path));
    }

    private boolean isSplitAt(Split.Stage stage) {
        return world.placement().orElseThrow().splits().all().stream().anyMatch(split -> split.stage() == stage);
    }

    private long historyOf(String kind) {
        return leaders(kind).stream()
                .mapToLong(replica -> replica.history().end())
                .sum();
    }

    private List<Inspection> leaders(String kind) {
        List<Shard> shards = world.placement().orElseThrow().shards(kind);
        return shards.stream()
                .flatMap(shard -> world.machines().stream().map(machine -> machine.inspect(shard.id())))
                .filter(Objects::nonNull)
                .filter(Inspection::leading)
                .toList();
    }

    private void setWeather(String moreFields) {
        world.gateway()
                .setWeather(Weather.parse("{\"latency_ms\": {\"p50\": %d, \"p99\": %d}, \"lose_callback\": 1%s}"
                        .formatted(LATENCY_MS, LATENCY_MS, moreFields)));
    }
}

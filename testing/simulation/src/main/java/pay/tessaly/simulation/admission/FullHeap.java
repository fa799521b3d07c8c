package pay.tessaly.simulation.admission;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.check.Footprint;
import pay.tessaly.simulation.scale.Outages;
import pay.tessaly.simulation.scale.Rest;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * The ledger is down while the largest orders come, and then a burst of captures, or while a crowd with such orders passes 3-D Secure. A follower of the checkout shard has a small heap, so
 * its leader must know better than its own. What the shard takes on must fit that heap, with all its entries.
 */
public final class FullHeap implements Scenario {
    private static final long SMALL_HEAP_BYTES = 32 << 20;
    private static final int ORDERS = 200;
    private static final int HOLDS = 60;

    private final World world;
    private final Timeline time;
    private final Shop shop;

    private FullHeap(World world) {
        this.world = world;
        time = world.time();
        shop = new Shop(world);
    }

    public static FullHeap withoutLedger(World world) {
        FullHeap story = new FullHeap(world);
        List<Machine> ledger = Outages.separateLedger(world).subList(0, 2);
        Machine small = story.restartWithSmallHeap();
        if (world.time().seed() % 2 == 0) {
            story.ordersAndCaptures(ledger, small);
        } else {
            story.crowdThatPasses(ledger);
        }
        return story;
    }

    /** The ledger is well. But the gateway answers no void, while large orders leave the disk to be undone. */
    public static FullHeap withoutVoids(World world) {
        FullHeap story = new FullHeap(world);
        story.restartWithSmallHeap();
        story.crowdThatIsCanceled();
        world.gateways().forEach(each -> each.intercept(_ -> null));
        world.time().passMs(60_000);
        return story;
    }

    private void crowdThatIsCanceled() {
        IntFunction<String> path = startChallenges();
        world.gateways()
                .forEach(each ->
                        each.intercept(request -> request.target().equals("/v1/voids") ? Response.NO_ANSWER : null));
        int taken = send(ORDERS, 50, i -> new Shop.Call("POST", path.apply(i) + "/cancel", ""))
                .size();
        Violation.unless(taken >= 50 && taken < ORDERS, "%s of %s cancels were taken", taken, ORDERS);
    }

    /** Gives the path of each. */
    private IntFunction<String> startChallenges() {
        String order = largestOrder("\"three_d_secure\": {\"return_url\": \"shop://back\", \"timeout_s\": 3600},")
                .replace("\"tok\"", "\"tok_3ds\"");
        IntFunction<String> path = i -> "/v1/checkouts/w" + i;
        send(ORDERS, 50, i -> new Shop.Call("PUT", path.apply(i), order));
        return path;
    }

    private void crowdThatPasses(List<Machine> ledger) {
        IntFunction<String> path = startChallenges();
        List<Reply> waiting = shop.runJob(ORDERS, i -> new Shop.Call("GET", path.apply(i), ""));
        ledger.forEach(Machine::kill);
        for (Reply each : waiting) {
            world.gateway()
                    .control(
                            "POST",
                            URI.create(each.body().path("action").path("url").asString())
                                            .getPath() + "/pass",
                            "");
        }
        send(ORDERS, 10, i -> new Shop.Call("POST", path.apply(i) + "/resume", ""));
        time.passMs(60_000);
        expectToFit();

        ledger.forEach(Machine::start);
        time.passMs(60_000);
        shop.expectAll(ORDERS, path, "completed");
    }

    private void expectToFit() {
        long bytes = bytesOfSagas();
        time.count("kB of open checkouts", bytes / 1000);
        Violation.unless(
                bytes > SMALL_HEAP_BYTES / 8 && bytes < SMALL_HEAP_BYTES / 3,
                "open checkouts take %s bytes of a heap of %s",
                bytes,
                SMALL_HEAP_BYTES);
    }

    private void ordersAndCaptures(List<Machine> ledger, Machine small) {
        String hold = largestOrder("\"capture\": \"manual\",");
        shop.runJob(HOLDS, i -> new Shop.Call("PUT", "/v1/checkouts/h" + i + "?wait=5", hold));
        time.passMs(5000);

        ledger.forEach(Machine::kill);
        time.passMs(5000);
        List<String> taken = send(ORDERS, 50, i -> order("a" + i));
        int orders = taken.size();
        taken.addAll(send(HOLDS - 1, 0, i -> new Shop.Call("POST", "/v1/checkouts/h" + i + "/capture", "")));
        Violation.unless(orders >= 50 && taken.size() > orders, "only %s were taken", taken);
        String last = "/v1/checkouts/h" + (HOLDS - 1);
        Violation.unless(
                !send(1, 0, _ -> new Shop.Call("POST", last + "/cancel", "")).isEmpty(), "a cancel was refused");

        small.kill();
        small.start();
        time.passMs(20_000);
        expectToFit();

        ledger.forEach(Machine::start);
        time.passMs(60_000);
        shop.expectAll(taken.size(), i -> taken.get(i).replace("/capture", ""), "completed");
        ledger.forEach(Machine::kill);
        int again = send(ORDERS, 50, i -> order("b" + i)).size();
        Violation.unless(
                again == orders, "the shard took %s orders at first, and %s once it was empty again", orders, again);
        ledger.forEach(Machine::start);
    }

    private Shard checkoutShard() {
        return world.placement().orElseThrow().shards(ShardKinds.CHECKOUT).getFirst();
    }

    private Machine restartWithSmallHeap() {
        Shard shard = checkoutShard();
        Machine small = world.succession(shard).getLast();
        small.kill();
        world.setHeapBytes(small.name(), SMALL_HEAP_BYTES);
        small.start();
        time.passMs(5000);
        Rest.await(world);
        return small;
    }

    private static Shop.Call order(String id) {
        return new Shop.Call("PUT", "/v1/checkouts/" + id, largestOrder(""));
    }

    private static String largestOrder(String more) {
        String funding = IntStream.range(0, 10)
                .mapToObj(source -> "{\"source\": \"%064d\", \"amount\": 10}".formatted(source))
                .collect(Collectors.joining(","));
        return Shop.order(0, 50, more).replace("1000}", "1000, \"funding\": [" + funding + "]}");
    }

    /** Sends each call once, and gives the targets of those that were taken. */
    private List<String> send(int count, long gapMs, IntFunction<Shop.Call> calls) {
        List<String> taken = new ArrayList<>();
        List<Machine> up = world.machines().stream().filter(Machine::isUp).toList();
        for (int number = 0; number < count; number++) {
            Shop.Call call = calls.apply(number);
            time.afterMs(
                    number * gapMs,
                    () -> world.client().call(time.any(up), call.method(), call.target(), call.json(), reply -> {
                        if (reply.isSuccess()) {
                            taken.add(call.target());
                        }
                    }));
        }
        time.passMs(count * gapMs + 10_000);
        return taken;
    }

    /** Only a leader's state can be reached from its node, since the simulation wraps the state machines. */
    private long bytesOfSagas() {
        int shard = checkoutShard().id();
        Footprint footprint = Footprint.of(world.machines().stream()
                .filter(machine -> machine.leads(shard))
                .map(Machine::node)
                .toList());
        return footprint.bytesByOwner().keySet().stream()
                .filter(
                        owner -> owner.matches(
                                "(Sagas|Packed(Map|Block)|Checkout|CheckoutSteps|Order|Steps|Text|Funding|Share|Leg|EntryQueue)\\..*"))
                .mapToLong(footprint::bytesOf)
                .sum();
    }
}

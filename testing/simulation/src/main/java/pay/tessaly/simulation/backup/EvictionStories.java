package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.store.Records;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Lets some orders leave the disks, puts the cluster through what the seed picks, and then uses those orders in every way. */
public final class EvictionStories implements Scenario {
    private static final List<Consumer<EvictionStories>> STORIES = List.of(
            EvictionStories::storeIsDown,
            EvictionStories::nodeIsRebuilt,
            EvictionStories::filesAreDamaged,
            EvictionStories::shardSplits,
            EvictionStories::archiveMoves,
            EvictionStories::clusterIsTakenOverTwice,
            EvictionStories::drillReadsTheOriginals,
            EvictionStories::backupOutlivesTheStore,
            EvictionStories::storeHasOtherSegments,
            EvictionStories::webhookComesBack,
            EvictionStories::allRestartWithoutTheStore,
            EvictionStories::refundsStayOpenThroughASlowSplit,
            EvictionStories::refundsAreLostWithATrailingArchive,
            EvictionStories::manyAreFetchedAtOnce,
            EvictionStories::holdsLeaveAWeekLater);

    public static final int COUNT = STORIES.size();

    private final World world;
    private final Timeline time;
    private final Client client;
    private final MemoryStore store;
    private final Enabling archive;
    private final EvictedOrders orders;
    private final Set<String> delivered = new HashSet<>();
    private boolean takesWebhooks;

    public EvictionStories(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        store = world.store();
        archive = Enabling.atOnce(world);
        world.receiveWebhooks((request, respond) -> {
            String event = new String(request.body(), StandardCharsets.UTF_8);
            if (takesWebhooks && event.contains("checkout.completed") && event.contains("\"regular\"")) {
                delivered.add(String.valueOf(request.headers().get("webhook-id")));
            }
            respond.accept(new Response(takesWebhooks ? 204 : 500, Headers.NONE, new byte[0]));
        });
        client.await("PUT", "/v1/webhooks/shop", "{\"url\": \"http://shop/hooks\"}");
        orders = new EvictedOrders(world);
    }

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(3, 0)
                .withShards(1, 1)
                .withLogSegmentBytes((int) time.between(4000, 12_000))
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(1);
    }

    @Override
    public void inspect() {
        STORIES.get(Math.floorMod(time.seed(), COUNT)).accept(this);
    }

    /** The webhook goes, since its retries would read old events. The refund is in the log, and encloses nothing. */
    private void evict() {
        client.await("DELETE", "/v1/webhooks/shop", "");
        orders.sellNew(40);
        orders.refundOne();
        archive.keepNothingLocal();
        orders.awaitEviction();
    }

    private void storeIsDown() {
        client.await("PUT", Enabling.PATH, Enabling.waiting(false));
        awaitState("trailing");
        evict();
        Promotion.expect(client.await("DELETE", Enabling.PATH, ""), "code", "archive_in_use");
        // No replica is to read a segment back meanwhile, and a search brings its own index up to date.
        client.await("PUT", Enabling.PATH + "/keep-local", "{}");
        orders.readAll();
        orders.rest();
        Runnable mend = store.cutOff(_ -> true);
        time.passMs(3000);
        long before = store.rangesRead();
        orders.sellNew(20);
        orders.capture("held");
        Violation.unless(store.rangesRead() == before, "a new id or an open hold has asked the store");
        orders.requireRefusals();
        withoutFetching(orders::requireRefusals);
        mend.run();
        orders.useAll();
    }

    private void withoutFetching(Runnable work) {
        Runnable mend = store.hangRanges();
        work.run();
        mend.run();
    }

    private void holdsLeaveAWeekLater() {
        orders.outwaitHolds();
        evict();
        orders.rest();
        withoutFetching(orders::requireRefusalsOfAll);
        orders.useAll();
    }

    private void nodeIsRebuilt() {
        evict();
        withoutFetching(() -> {
            for (Machine machine : world.machines()) {
                machine.wipe();
                machine.start();
                awaitCurrent();
            }
            Violation.unless(orders.areEvicted(), "a rebuild has copied evicted orders");
        });
        orders.useAll();
    }

    private void filesAreDamaged() {
        evict();
        // A lost outline is no damage until its space is freed.
        orders.rest();
        String folder = "shards/" + checkoutShard().id();
        withoutFetching(() -> {
            for (Machine machine : world.machines()) {
                machine.kill();
                MemoryDisk disk = machine.disk();
                List<String> outlines = disk.list(folder + "/outlines").stream()
                        .sorted(Comparator.comparingLong(name -> Long.parseLong(name.substring(0, name.indexOf('-')))))
                        .map(name -> folder + "/outlines/" + name)
                        .toList();
                List.of(outlines.get(2), outlines.getLast()).forEach(disk::delete);
                disk.damage(outlines.get(0), 20, new byte[8]);
                disk.damage(outlines.get(1), 80, new byte[8]);
                if (time.chance(0.6)) {
                    disk.delete(folder + "/index");
                }
                machine.start();
                orders.await(
                        () -> outlines.stream().allMatch(name -> disk.read(name) != null && !disk.isDamaged(name)),
                        "a repair");
                awaitCurrent();
            }
        });
        orders.useAll();
    }

    private void shardSplits() {
        evict();
        orders.refundOne();
        client.await("PUT", "/v1/cluster/checkout-shards", "{\"count\": 2}");
        awaitSplit();
        orders.sellNew(80);
        orders.awaitEviction();
        orders.useAll();
        orders.capture("held");
    }

    /** They begin before their checkouts end, so each decline reads a record of the kind that is evicted. */
    private void refundsStayOpenThroughASlowSplit() {
        world.gateway()
                .intercept(request -> request.method().equals("POST")
                                && request.target().contains("refund")
                                && new String(request.body(), StandardCharsets.UTF_8).contains("parcels-")
                        ? new Response(500, Headers.NONE, new byte[0])
                        : null);
        List<String> ids =
                IntStream.range(0, 8).mapToObj(number -> "parcels-" + number).toList();
        ids.forEach(orders::endWithOpenRefund);
        evict();
        // The child stores its base, and then its segments. But it asks for the ids only once its log is stored.
        Runnable letCopy = store.hangRanges();
        client.await("PUT", "/v1/cluster/checkout-shards", "{\"count\": 2}");
        time.passMs(10_000);
        Runnable mend = store.refuseWrites(name -> name.contains("/log/"));
        letCopy.run();
        orders.await(() -> hasChildCopiedAny(ids), "the child's copy");
        time.passMs(40_000);
        Violation.unless(splitsAt(Split.Stage.FILLING).findAny().isPresent(), "the split wasn't held up");
        int child = splitsAt(Split.Stage.FILLING).findAny().orElseThrow().child();
        Violation.unless(
                world.machines().stream().allMatch(machine -> EvictedOrders.isEvicted(Records.START, child, machine)),
                "a child that is filling evicts nothing");
        mend.run();
        awaitSplit();
        withoutFetching(() -> {
            world.gateway().setWeather(Weather.parse("{\"decline_refund\": 1}"));
            world.gateway().intercept(_ -> null);
            ids.forEach(id -> orders.awaitRefund(id, "failed"));
        });
    }

    private boolean hasChildCopiedAny(List<String> ids) {
        return splitsAt(Split.Stage.FILLING)
                .map(split -> world.machines().getFirst().inspect(split.child()))
                .anyMatch(child -> child != null
                        && ids.stream().anyMatch(id -> child.history().find(id) != null));
    }

    private void awaitSplit() {
        orders.await(() -> splitsAt(Split.Stage.OWNING).findAny().isPresent(), "the split");
    }

    private Stream<Split> splitsAt(Split.Stage stage) {
        return world.placement().orElseThrow().splits().all().stream().filter(split -> split.stage() == stage);
    }

    /** A call has no time to fetch their orders one after another. */
    private void manyAreFetchedAtOnce() {
        loseRefunds(EvictedOrders.COUNT - 1);
        RestoreSteps steps = new RestoreSteps(world);
        steps.await("can_resume");
        // Meanwhile each shard reads its whole history for lost failures, and so has the pages at hand.
        time.passMs(60_000);
        orders.rest();
        Runnable answer = store.hangRanges();
        long before = store.rangesRead();
        client.call("POST", "/v1/restore/book", "", _ -> {});
        time.passMs(400);
        long fetches = store.rangesRead() - before;
        time.count("pages fetched at once", fetches);
        Violation.unless(fetches > 1, "only %d pages are fetched at once", fetches);
        answer.run();
        steps.book();
    }

    /** The third and the fourth fail late. Returns their checkouts. */
    private List<String> loseRefunds(int count) {
        client.await("PUT", Enabling.PATH, Enabling.waiting(false));
        awaitState("trailing");
        evict();
        storeNewBase();
        orders.rest();
        Runnable mend = store.refuseWrites(_ -> true);
        List<String> ids = Stream.generate(orders::refundOne).limit(count).toList();
        world.machines().forEach(Machine::destroy);
        ids.subList(2, 4).forEach(orders::failRefundLate);
        mend.run();
        ArchiveOperator operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);
        Promotion.expect(operator.tryToPromote(), "stage", "replaying");
        Violation.unless(orders.areEvicted(), "a restore needs room for evicted orders");
        return ids;
    }

    /** Of four lost refunds, two fail late. One of each kind is sent again. The fourth has then moved nothing, and is only a late fact. */
    private void refundsAreLostWithATrailingArchive() {
        List<String> ids = loseRefunds(4);
        RestoreSteps steps = new RestoreSteps(world);
        steps.await("can_resume");
        List.of(ids.get(0), ids.get(2)).forEach(orders::askRefund);
        steps.book();
        steps.resume("{}");
        ids.subList(0, 3).forEach(id -> orders.awaitRefund(id, "succeeded"));
        orders.await(
                () -> client.get("/v1/late-facts")
                        .findValuesAsString("checkout")
                        .containsAll(ids.subList(2, 4)),
                "the late failures");
        orders.await(() -> client.get("/v1/reconciliation").path("open_breaks").asInt() == 0, "the breaks to close");
        orders.useAll();
    }

    /** The old store is needed until the new one is on, and no longer. */
    private void archiveMoves() {
        evict();
        Runnable makeRoom = world.storeAt(MemoryStore.OTHER_URL).refuseWrites(name -> name.contains("/history/"));
        client.await("PUT", Enabling.PATH, "{\"url\": \"" + MemoryStore.OTHER_URL + "\", \"replace\": true}");
        // The second copies would hide a node that has forgotten the old store.
        store.objects().keySet().removeIf(name -> name.contains("/spare/"));
        orders.useAll();
        makeRoom.run();
        awaitState("on");
        store.objects().clear();
        orders.useAll();
    }

    private void clusterIsTakenOverTwice() {
        evict();
        ArchiveOperator operator = new ArchiveOperator(world);
        for (int losses = 0; losses < 2; losses++) {
            storeNewBase();
            operator.loseAllAndRestore();
            orders.useAll();
        }
        orders.capture("held");
    }

    /** A restore evicts only what lies below a base. */
    private void storeNewBase() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        awaitCurrent();
        orders.sellNew(1);
    }

    private void drillReadsTheOriginals() {
        evict();
        storeNewBase();
        ArchiveOperator operator = new ArchiveOperator(world);
        ArchiveOperator.Restored drill = operator.drill();
        world.machines().forEach(Machine::kill);
        operator.start(drill, 3);
        awaitCurrent();
        Violation.unless(orders.areEvicted(), "a restore needs room for evicted orders");
        orders.readAll();
    }

    private void backupOutlivesTheStore() {
        evict();
        Copier copier = new Copier(world);
        copier.start();
        orders.await(() -> copier.count() > 0, "a backup");
        Runnable restore = copier.pick();
        world.machines().forEach(Machine::kill);
        store.objects().clear();
        restore.run();
        orders.readAll();
    }

    /** As under a mistaken copy of a bucket: one segment is missing, or is whole but another history's. */
    private void storeHasOtherSegments() {
        client.await("DELETE", "/v1/webhooks/shop", "");
        orders.sellNew(40);
        String name = store.objects()
                .ceilingKey(new Names(world.placement().orElseThrow().clusterId())
                                .history(checkoutShard().id())
                        + '/');
        ObjectStore tool = store.open("a tool", Runnable::run);
        CompletableFuture<Optional<byte[]>> content = tool.get(name);
        orders.await(content::isDone, "a segment");
        byte[] right = requireNonNull(store.objects().get(name));
        byte[] wrong = content.join().orElseThrow().clone();
        wrong[wrong.length - 1] ^= 1;
        orders.await(tool.put(name, wrong)::isDone, "the other segment");
        // A leader would upload a segment that it finds missing.
        Runnable mend = store.refuseWrites(name::equals);
        byte[] other = requireNonNull(store.objects().remove(name));
        archive.keepNothingLocal();
        time.passMs(20_000);
        store.objects().put(name, other);
        time.passMs(40_000);
        withoutFetching(orders::readOrders);
        store.objects().put(name, right);
        mend.run();
        orders.awaitEviction();
        orders.useAll();
    }

    private void webhookComesBack() {
        orders.sellNew(40);
        archive.keepNothingLocal();
        orders.awaitEviction();
        Runnable mend = store.hangRanges();
        storeNewBase();
        takesWebhooks = true;
        time.passMs(10_000);
        mend.run();
        orders.await(() -> delivered.size() == EvictedOrders.COUNT, "the old events");
    }

    /** The logs that are replayed then have commands about old orders. */
    private void allRestartWithoutTheStore() {
        evict();
        for (int restarts = 0; restarts < 2; restarts++) {
            withoutFetching(this::storeNewBase);
            orders.useAll();
        }
    }

    private Shard checkoutShard() {
        return world.placement().orElseThrow().shards(ShardKinds.CHECKOUT).getFirst();
    }

    private void awaitState(String state) {
        orders.await(
                () -> client.get(Enabling.PATH).path("state").asString().equals(state), "an archive that is " + state);
    }

    private void awaitCurrent() {
        orders.await(
                () -> world.isReady()
                        && world.machines().stream()
                                .flatMap(machine -> machine.node().view().replicas().values().stream())
                                .allMatch(replica -> replica.state() == ReplicaStatus.State.CURRENT),
                "the replicas");
    }
}

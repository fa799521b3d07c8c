package pay.tessaly.simulation.backup;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** A shop's orders that have left the local disks, and all that it can still do with them. */
final class EvictedOrders {
    static final int COUNT = 60;

    private static final String REFUND = "{\"seller\": \"ann\", \"amount\": 300}";
    private static final long PATIENCE_MS = 90_000;

    /** Longer than a replica keeps what it has fetched. */
    private static final long FORGOTTEN_MS = 11_000;

    /** A hold's week, and an hour for the skew that its shard allows for. */
    private static final long HOLD_STAYS_MS = Duration.ofDays(7).plusHours(1).toMillis();

    /** A record's key lies within these. */
    private static final int RECORD_START_BYTES = 32;

    private final World world;
    private final Timeline time;
    private final Client client;

    /** By id, as each was shown while it was local. One leaves the map when it is changed. */
    private final NavigableMap<String, JsonNode> untouched = new TreeMap<>();

    private int fillers;

    /** Every third is a hold first, so that parked records leave too. One more hold stays open. */
    EvictedOrders(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        world.gateway().setWeather(Weather.INSTANT);
        hold("held");
        for (int number = 0; number < COUNT; number++) {
            String id = "old-" + number;
            if (isManual(id)) {
                hold(id, orderOf(id));
                capture(id);
            } else {
                put(id, orderOf(id));
            }
            untouched.put(id, client.get(path(id)));
        }
    }

    void hold(String id) {
        hold(id, order("someone", true));
    }

    private void hold(String id, String order) {
        Promotion.expect(client.await("PUT", path(id) + "?wait=5&until=authorized", order), "status", "authorized");
    }

    /** Later sales must have filled their segments. */
    void awaitEviction() {

        await(this::areEvicted, "the old orders to leave every disk");
    }

    void sellNew(int count) {
        for (int left = count; left > 0; left--) {
            Promotion.expect(put("new-" + fillers++, order("someone", false)), "status", "completed");
        }
    }

    /** Whether each is gone from the files of all of its replicas. */
    boolean areEvicted() {
        Placement placement = world.placement().orElse(null);
        return placement != null
                && evictable().stream().allMatch(id -> {
                    Shard shard = placement.owner(ShardKinds.CHECKOUT, id);
                    return shard.assignments().stream()
                            .allMatch(assignment -> isEvicted(id, shard.id(), world.machine(assignment.node())));
                });
    }

    private static boolean isEvicted(String id, int shard, Machine machine) {
        Inspection replica = machine.inspect(shard);
        long position = replica == null ? 0 : positionOf(id, replica.history());
        return position > 0
                && isEvicted(position, shard, machine)
                && !new String(
                                machine.disk().read("shards/" + shard + "/history", position, RECORD_START_BYTES),
                                StandardCharsets.ISO_8859_1)
                        .contains(id);
    }

    /** It goes by the files, since a read would keep the record in the replica's memory. */
    static boolean isEvicted(long position, int shard, Machine machine) {
        Disk disk = machine.disk();
        String folder = "shards/" + shard;
        return disk.list(folder + "/outlines").stream()
                        .anyMatch(name -> !name.endsWith(".unevicted") && covers(name, position))
                && disk.list(folder + "/segments").stream().noneMatch(name -> covers(name, position));
    }

    /** Of its last record, or of the start of that one's page, or 0. */
    private static long positionOf(String id, ShardHistory history) {
        try {
            ShardHistory.Item record = history.find(id);
            return record == null ? 0 : record.position();
        } catch (Evicted evicted) {
            return evicted.position();
        }
    }

    private static boolean covers(String file, long position) {
        String[] bounds = file.split("-", -1);
        return Long.parseLong(bounds[0]) <= position && position < Long.parseLong(bounds[1]);
    }

    String anyId() {
        return time.any(evictable());
    }

    /** One that was a hold stays until the hold's deadline has passed, a week later. */
    private List<String> evictable() {
        return untouched.keySet().stream().filter(id -> !isManual(id)).toList();
    }

    /** The nodes are off meanwhile, since they would take too long to simulate. */
    void outwaitHolds() {
        world.machines().forEach(Machine::kill);
        time.passMs(HOLD_STAYS_MS);
        world.machines().forEach(Machine::start);
    }

    /** Lets the replicas forget what they have fetched. */
    void rest() {
        time.passMs(FORGOTTEN_MS);
    }

    /** Returns its id. */
    String refundOne() {
        String id = untouched.pollFirstEntry().getKey();
        Promotion.expect(put(id + "/refunds/r", REFUND), "status", "succeeded");
        Promotion.expect(put(id + "/refunds/too-much", REFUND.replace("300", "701")), "status", "failed");
        return id;
    }

    void askRefund(String id) {
        Reply reply = client.await("PUT", path(id) + "/refunds/r", REFUND);
        Violation.unless(reply.isSuccess(), "the refund of %s got %s", id, reply);
    }

    void awaitRefund(String id, String status) {
        awaitStatus(id + "/refunds/r", status);
    }

    private void awaitStatus(String id, String status) {
        await(() -> client.get(path(id)).path("status").asString().equals(status), id + " to be " + status);
    }

    /** A new order's first leg is shipped and refunded, and then its second is shipped. The gateway mustn't decide on refunds. */
    void endWithOpenRefund(String id) {
        hold(id, order("someone", true).replace("}]", "}, {\"seller\": \"bob\", \"amount\": 500}]"));
        client.await("POST", path(id) + "/legs/ann/capture?wait=5", "");
        askRefund(id);
        client.await("POST", path(id) + "/legs/bob/capture?wait=5", "");
        awaitStatus(id, "completed");
    }

    void failRefundLate(String id) {
        tellGateway("/sim/failures", OperationType.REFUND, id);
    }

    private void tellGateway(String control, OperationType type, String id) {
        OperationRecord operation = world.gateway().operations().stream()
                .filter(each -> each.type() == type && id.equals(each.checkout()))
                .findFirst()
                .orElseThrow();
        world.gateway().control("POST", control, "{\"operation\": \"" + operation.id() + "\"}");
    }

    /** Changes come first, so that each has to fetch its order. */
    void useAll() {
        rest();
        chargeOneBack();
        rest();
        refundOne();
        rest();
        repeatOne();
        rest();
        readAll();
    }

    void readAll() {
        Violation.unless(
                ids("/v1/search/checkouts?limit=25&shopper=regular", "checkouts", "/id")
                                .size()
                        == COUNT,
                "a search misses old orders");
        Violation.unless(
                ids("/v1/events?limit=50", "events", "/data/id").containsAll(untouched.keySet()),
                "the events of old orders are missing");
        readOrders();
    }

    /** Of their own shard alone. */
    void readOrders() {
        untouched.forEach(
                (id, shown) -> Violation.unless(client.get(path(id)).equals(shown), "%s is no longer %s", id, shown));
    }

    private void repeatOne() {
        String id = anyId();
        int operations = world.gateway().operations().size();
        Violation.unless(
                put(id, orderOf(id)).body().equals(untouched.get(id)), "a repeat of %s got another answer", id);
        Violation.unless(put(id, order("another", false)).status() == 409, "the id %s was taken again", id);
        Violation.unless(world.gateway().operations().size() == operations, "a repeat of %s reached the gateway", id);
    }

    private void chargeOneBack() {
        String id = untouched.pollLastEntry().getKey();
        tellGateway("/sim/chargebacks", OperationType.CAPTURE, id);
        long untilMs = time.nowMs() + PATIENCE_MS;
        while (!client.get("/v1/late-facts").findValuesAsString("checkout").contains(id)) {
            Violation.unless(time.nowMs() < untilMs, "the chargeback of %s was never booked", id);
            time.passMs(500);
        }
        Promotion.expect(put(id + "/refunds/r", REFUND), "status", "failed");
    }

    private Set<String> ids(String path, String field, String pointer) {
        Set<String> ids = new HashSet<>();
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = client.get(path + after);
            page.path(field).forEach(each -> ids.add(each.at(pointer).asString("")));
            after = "&after=" + page.path("next").asString("");
            more = page.has("more") ? page.path("more").asBoolean() : page.has("next");
        }
        return ids;
    }

    void capture(String id) {
        Promotion.expect(client.await("POST", path(id) + "/capture?wait=5", ""), "status", "completed");
    }

    void requireRefusals() {
        requireRefusals(anyId());
    }

    /** Of those that were holds too. */
    void requireRefusalsOfAll() {
        untouched.keySet().forEach(this::requireRefusals);
    }

    /** Each call about an old order gets a refusal that names the store. */
    private void requireRefusals(String id) {
        List<Reply> replies = new ArrayList<>();
        client.call("GET", path(id), "", replies::add);
        client.call("PUT", path(id), orderOf(id), replies::add);
        client.call("PUT", path(id) + "/refunds/refused", REFUND, replies::add);
        await(() -> replies.size() == 3, "answers");
        replies.forEach(reply -> Violation.unless(
                reply.status() == 503 && reply.text("detail").contains("archive's store"),
                "without the store, an old order got %s",
                reply));
    }

    void await(BooleanSupplier condition, String what) {
        for (long untilMs = time.nowMs() + PATIENCE_MS; !condition.getAsBoolean(); time.passMs(500)) {
            Violation.unless(time.nowMs() < untilMs, "waited in vain for %s: %s", what, world);
        }
    }

    private Reply put(String id, String body) {
        return client.await("PUT", path(id) + "?wait=5", body);
    }

    private static String path(String id) {
        return "/v1/checkouts/" + id;
    }

    private static boolean isManual(String id) {
        return id.hashCode() % 3 == 0;
    }

    private static String orderOf(String id) {
        return order("regular", isManual(id));
    }

    private static String order(String shopper, boolean isManual) {
        return """
            {"shopper": "%s", "currency": "USD", "payment_method": "tok", %s"legs": [{"seller": "ann", "amount": 1000}]}""".formatted(shopper, isManual ? "\"capture\": \"manual\", " : "");
    }
}

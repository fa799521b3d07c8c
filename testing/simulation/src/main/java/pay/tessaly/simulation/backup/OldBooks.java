package pay.tessaly.simulation.backup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * A ledger's old entries leave the disks, and then the store fails. Money must go on moving without it, and reads of the old books must
 * be refused. Once it is back, they must show what they showed before.
 */
public final class OldBooks implements Scenario {
    /** So that the old seller's statement has several markers. */
    private static final int OLD_ORDERS = 70;

    /** Long enough for the eviction to come first. */
    private static final int PENDING_S = 150;

    private static final long RELEASED_WITHIN_MS = 5000;
    private static final long PATIENCE_MS = 120_000;

    /** Longer than a replica keeps what it has fetched. */
    private static final long FORGOTTEN_MS = 15_000;

    private static final String ON_RELEASE = ", \"payable_on_release\": true";
    private static final String STATEMENT = "/v1/sellers/old/statement?currency=USD&limit=200";
    private static final String VERIFY = "/v1/verifications/old";

    /** By the path of each list, the field that has its items. */
    private static final Map<String, String> LISTS = Map.of(
            STATEMENT,
            "entries",
            STATEMENT + "&order=newest",
            "entries",
            "/v1/sellers/old/pending-funds?limit=50",
            "funds",
            "/v1/checkouts/old-1/entries?limit=50",
            "entries");

    private final World world;
    private final Timeline time;
    private final Client client;
    private final Enabling archive;
    private int newOrders;
    private long dueMs;

    public OldBooks(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        archive = Enabling.atOnce(world);
    }

    @Override
    public void inspect() {
        world.gateway().setWeather(Weather.INSTANT);
        client.await("PUT", Enabling.PATH, Enabling.waiting(false));
        await(() -> client.get(Enabling.PATH).path("state").asString().equals("trailing"), "a trailing archive");
        sellOld();
        Map<String, List<JsonNode>> before = readOld();
        List<JsonNode> journal = itemsOf("/v1/journal?limit=100", "entries");
        evict(itemsOf(STATEMENT, "entries").getLast());
        Runnable mend = world.store().cutOff(_ -> true);
        moveMoney();
        requireRefusals();
        mend.run();
        Map<String, List<JsonNode>> after = readOld();
        before.forEach((path, items) -> Violation.unless(
                items.equals(after.get(path)), "%s showed %s, and now shows %s", path, items, after.get(path)));
        Violation.unless(
                itemsOf("/v1/journal?limit=100", "entries")
                        .subList(0, journal.size())
                        .equals(journal),
                "the journal has changed");
        Promotion.expect(client.await("POST", leg("old-1", "old") + "/release", ""), "status", "released");
        await(() -> !client.await("PUT", VERIFY, "{}").text("status").equals("running"), "a verdict");
        Promotion.expect(client.await("PUT", VERIFY, "{}"), "status", "passed");
    }

    private void sellOld() {
        String reserve = "{\"reserve\": {\"bps\": 1000, \"hold_s\": " + PENDING_S + "}}";
        require(client.await("PUT", "/v1/sellers/risky/settings", reserve));
        sell("reserved", "risky", "");
        sell("timed", "patient", payableIn(PENDING_S));
        dueMs = time.nowMs() + PENDING_S * 1000L;
        sell("called", "patient", ON_RELEASE);
        sell("old-pending", "old", ON_RELEASE);
        // A hold's record stays on its own shard for a week, so its refund will need only the ledger.
        String hold = order("returned", payableIn(3)).replace("{\"shopper\"", "{\"capture\": \"manual\", \"shopper\"");
        require(client.await("PUT", "/v1/checkouts/refunded?wait=5&until=authorized", hold));
        require(client.await("POST", "/v1/checkouts/refunded/capture?wait=5", ""));
        for (int number = 0; number < OLD_ORDERS; number++) {
            sell("old-" + number, "old", number % 3 == 0 ? "" : payableIn(2));
        }
        await(() -> balance("old", "pending") == 1000 && balance("returned", "pending") == 0, "the old releases");
    }

    private void evict(JsonNode lastOld) {
        sellNew(120);
        archive.keepNothingLocal();
        long position = Long.parseLong(lastOld.path("id").asString().split("-", -1)[1]);
        await(() -> isEvicted(position), "the old entries to leave every disk");
        time.passMs(FORGOTTEN_MS);
        Violation.unless(balance("patient", "pending") == 2000, "the eviction took too long for this story");
    }

    private boolean isEvicted(long position) {
        Shard ledger = world.placement().orElseThrow().shards(ShardKinds.LEDGER).getFirst();
        return ledger.assignments().stream()
                .allMatch(
                        assignment -> EvictedOrders.isEvicted(position, ledger.id(), world.machine(assignment.node())));
    }

    private void moveMoney() {
        sellNew(10);
        Promotion.expect(client.await("POST", leg("called", "patient") + "/release", ""), "status", "released");
        String refund = "{\"seller\": \"returned\", \"amount\": 300}";
        Promotion.expect(client.await("PUT", "/v1/checkouts/refunded/refunds/r?wait=5", refund), "status", "succeeded");
        time.passMs(Math.max(0, dueMs - time.nowMs()) + RELEASED_WITHIN_MS);
        Violation.unless(balance("patient", "payable") == 2000, "a timed release waits for the store");
        Violation.unless(balance("risky", "payable") == 1000, "a reserve's release waits for the store");
        String payout = "{\"currency\": \"USD\", \"amount\": 2000}";
        Promotion.expect(client.await("PUT", "/v1/sellers/patient/payouts/p?wait=5", payout), "status", "paid");
        require(client.await("GET", "/v1/ledger-summary?from=1970-01-01&to=2200-01-01", ""));
    }

    private void requireRefusals() {
        List.of(STATEMENT, "/v1/journal", "/v1/sellers/old/pending-funds")
                .forEach(path -> requireRefusal(callOnce("GET", path, "")));
        requireRefusal(callOnce("POST", leg("refunded", "returned") + "/release", ""));
        await(() -> !callOnce("PUT", VERIFY, "{}").text("status").equals("running"), "verify's refusal");
        requireRefusal(callOnce("PUT", VERIFY, "{}"));
    }

    private static void requireRefusal(Reply reply) {
        Violation.unless(
                reply.status() == 503 && reply.text("detail").contains("archive's store"),
                "without the store, the old books got %s",
                reply);
    }

    private Map<String, List<JsonNode>> readOld() {
        Map<String, List<JsonNode>> lists = new LinkedHashMap<>();
        LISTS.keySet().stream().sorted().forEach(path -> lists.put(path, itemsOf(path, LISTS.getOrDefault(path, ""))));
        lists.put("a released leg", List.of(client.get(leg("old-1", "old") + "/funds")));
        lists.forEach((path, items) -> Violation.unless(!items.isEmpty(), "%s is empty", path));
        return lists;
    }

    private List<JsonNode> itemsOf(String path, String field) {
        List<JsonNode> items = new ArrayList<>();
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = client.get(path + after);
            page.path(field).forEach(items::add);
            after = "&after=" + page.path("next").asString("");
            more = page.has("more") ? page.path("more").asBoolean() : page.hasNonNull("next");
        }
        return items;
    }

    private Reply callOnce(String method, String path, String body) {
        List<Reply> replies = new ArrayList<>();
        client.call(method, path, body, replies::add);
        await(() -> !replies.isEmpty(), "an answer");
        return replies.getFirst();
    }

    private long balance(String seller, String account) {
        return client.get("/v1/sellers/" + seller + "/balances")
                .at("/balances/0/" + account)
                .asLong();
    }

    private void sellNew(int count) {
        for (int left = count; left > 0; left--) {
            sell("new-" + newOrders++, "new", time.chance(0.5) ? payableIn(1) : "");
        }
    }

    private void sell(String id, String seller, String terms) {
        Promotion.expect(
                client.await("PUT", "/v1/checkouts/" + id + "?wait=5", order(seller, terms)), "status", "completed");
    }

    private static String order(String seller, String terms) {
        return """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "%s", "amount": 1000%s}]}""".formatted(seller, terms);
    }

    private String payableIn(int seconds) {
        return ", \"payable_at\": \"" + Instant.ofEpochMilli(Timeline.EPOCH_MS + time.nowMs() + seconds * 1000L) + '"';
    }

    private static String leg(String checkout, String seller) {
        return "/v1/checkouts/" + checkout + "/legs/" + seller;
    }

    private static void require(Reply reply) {
        Violation.unless(reply.isSuccess(), "a call failed: %s", reply);
    }

    private void await(BooleanSupplier condition, String what) {
        for (long untilMs = time.nowMs() + PATIENCE_MS; !condition.getAsBoolean(); time.passMs(500)) {
            Violation.unless(time.nowMs() < untilMs, "waited in vain for %s: %s", what, world);
        }
    }
}

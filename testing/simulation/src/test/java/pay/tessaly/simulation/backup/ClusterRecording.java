package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.StoredFiles;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/**
 * Uses a new cluster's features, and keeps its data folders, a backup, its archive and its last answers. The answers are kept
 * with the files, so a later release may add to this whatever it brings.
 */
final class ClusterRecording {
    static final String CART = """
            {'shopper': 'u', 'currency': 'USD', 'metadata': {'cart': '7'},
             'payment_methods': [{'gateway': 'b', 'token': 'tok_b'}, {'gateway': 'gateway-1', 'token': 'tok_a'}],
             'legs': [{'seller': 'cy', 'amount': 10000, 'fee': 1000, 'tax': 800,
                       'funding': [{'source': 'spring', 'amount': 2000}, {'source': 'gift-cards', 'amount': 3000}]},
                      {'seller': 'di', 'amount': 900, 'fee': 90},
                      {'seller': 'flo', 'amount': 700, 'payable_on_release': true},
                      {'platform': 'shipping', 'amount': 599}]}""";

    static final String RESERVED = """
            {'shopper': 'u', 'currency': 'USD', 'payment_methods': [{'gateway': 'b', 'token': 'tok_b'}], 'legs': [{'seller': 'ivy', 'amount': 2000}]}""";

    private static final String CARDLESS_HOLD = """
            {'shopper': 'u', 'currency': 'USD', 'capture': 'manual',
             'legs': [{'seller': 'gus', 'amount': 400, 'funding': [{'source': 'gift-cards', 'amount': 400}]},
                      {'seller': 'hal', 'amount': 200, 'funding': [{'source': 'gift-cards', 'amount': 200}]}]}""";

    private static final String TWO_LEGS = """
            {'shopper': 'u', 'currency': 'USD', 'payment_methods': [{'gateway': 'gateway-1', 'token': '%s'}], %s
             'legs': [{'seller': 'jo', 'amount': 3000, 'fee': 300}, {'seller': 'kim', 'amount': 1000}]}""";

    private static final List<String> READS = List.of(
            "checkouts/cart",
            "checkouts/cart/timeline",
            "checkouts/cart/entries",
            "checkouts/cart/refunds",
            "checkouts/cart/legs/flo/funds",
            "checkouts/evicted-cart",
            "checkouts/returned/full-refunds/all",
            "checkouts/disputed",
            "checkouts/disputed/entries",
            "checkouts/cardless",
            "checkouts/held",
            "checkouts/old-0",
            "checkouts/old-1/timeline",
            "checkouts/old-2/refunds/r",
            "search/checkouts?shopper=regular&limit=100",
            "late-facts",
            "sellers/cy/payouts",
            "sellers/cy/statement?currency=USD",
            "sellers/cy/adjustments/a",
            "sellers/di/payout-holds/h",
            "sellers/flo/pending-funds",
            "payout-runs/run",
            "payout-runs/run/payouts",
            "payout-schedules/weekly",
            "accounts/gateway:b:clearing?currency=USD",
            "accounts/gateway:gateway-1:clearing?currency=USD",
            "accounts/platform:funding:gift-cards?currency=USD",
            "accounts/platform:revenue:shipping?currency=USD",
            "accounts/platform:goodwill?currency=USD",
            "trial-balance",
            "ledger-summary?from=2020-01-01&to=2099-12-31",
            "checkouts/one-capture",
            "checkouts/one-capture/entries",
            "checkouts/one-capture/timeline",
            "checkouts/half-decided",
            "checkouts/second-card",
            "checkouts/reserved/entries",
            "sellers/ivy/settings",
            "sellers/ivy/destination",
            "sellers/ivy/statement?currency=USD",
            "sellers/lee/write-offs/w",
            "accounts/seller:ivy:reserve?currency=USD",
            "approvals",
            "journal?limit=1000",
            "events?limit=1000");

    private final World world;
    private final ArrayNode answers = JsonMapper.shared().createArrayNode();

    private ClusterRecording(World world) {
        this.world = world;
    }

    /** @param world has a spare gateway, and no cluster yet */
    static StoredFiles of(World world) {
        return new ClusterRecording(world).record();
    }

    /** A call that must succeed. Its JSON has single quotes. */
    static Reply require(World world, String method, String path, String json) {
        Reply reply = world.client().await(method, "/v1/" + path, json.replace('\'', '"'));
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
        return reply;
    }

    private StoredFiles record() {
        world.gateway().allowOneCapture();
        world.found();
        world.endFaultyTime();
        Enabling archive = Enabling.atOnce(world);
        archive.keepNothingLocal();
        put("gateways/b", CardGateway.resourceOf(1));
        world.time().passMs(2000);
        sell("evicted-cart");
        EvictedOrders old = new EvictedOrders(world);
        old.sellNew(80);
        old.awaitEviction();
        // What is sealed from now on stays on the disks.
        archive.keepLocal(1 << 30);
        put("checkouts/old-2/refunds/r?wait=5", "{'seller': 'ann', 'amount': 300}");
        trade();
        // New leaders upload new bases. A restore then finds what came before in those and the segments, and the rest
        // in the log.
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        assertThat(world.time().passUntil(world::isReady, 60_000)).isTrue();
        chargeBack();
        winOneLegAndLoseAnother();
        keepBooks();
        captureOnce();
        reserveAndWriteOff();
        askApprovals();
        old.sellNew(150);
        world.time().passMs(65_000);
        READS.forEach(this::noteAnswer);
        // The backup and a restore add to this feed.
        noteAnswer("audit?limit="
                + world.client().get("/v1/audit?limit=1000").path("events").size());

        StoredFiles stored = new StoredFiles();
        stored.add("api", Map.of("answers.json", JsonMapper.shared().writeValueAsBytes(answers)));
        stored.add("backup", backUp(), "manifest", "shards");
        world.machines().forEach(Machine::kill);
        stored.addDataFolders(world);
        stored.add("archive", world.store().objects());
        return stored;
    }

    private void trade() {
        sell("cart");
        put("checkouts/cart/refunds/r?wait=5", "{'seller': 'cy', 'amount': 1000, 'tax': 0, 'platform_share': 400}");
        sell("returned");
        put("checkouts/returned/full-refunds/all?wait=5", "{}");
        put("checkouts/cardless", CARDLESS_HOLD);
        require(world, "POST", "checkouts/cardless/legs/gus/capture?wait=5", "{'id': 'parcel-1', 'amount': 300}");
    }

    private void chargeBack() {
        befall("chargebacks", "cart", OperationType.CAPTURE, 900);

        String allocation = "late-facts/"
                + world.client().get("/v1/late-facts").at("/late_facts/0/id").asString() + "/allocation";
        put(allocation, "{'fee': 90, 'platform_share': 10}");
        world.time().passMs(5000);
        noteAnswer(allocation);
    }

    private void winOneLegAndLoseAnother() {
        sell("disputed");
        befall("chargebacks", "disputed", OperationType.CAPTURE, 900);
        befall("chargeback-reversals", "disputed", OperationType.CHARGEBACK, 900);
        befall("failures", "disputed", OperationType.CAPTURE, 5000);
        assertThat(world.client().get("/v1/late-facts").path("late_facts")).hasSize(4);
    }

    /** @param lateFact its path at the simulated gateway */
    private void befall(String lateFact, String checkout, OperationType type, long amount) {
        CardGateway gateway = world.gateways().getLast();
        gateway.control(
                "POST",
                "/sim/" + lateFact,
                "{\"operation\": \"" + operationAt(gateway, checkout, type, amount) + "\"}");
        world.time().passMs(5000);
    }

    private static String operationAt(CardGateway gateway, String checkout, OperationType type, long amount) {
        return gateway.operations().stream()
                .filter(each -> each.type() == type && each.amount() == amount && checkout.equals(each.checkout()))
                .findFirst()
                .orElseThrow()
                .id();
    }

    private void keepBooks() {
        put("sellers/cy/payouts/p?wait=5", "{'currency': 'USD', 'amount': 700, 'gateway': 'b'}");
        put("sellers/cy/adjustments/a", """
                {'debit': 'platform:fees', 'credit': 'seller:cy:payable', 'currency': 'USD', 'amount': 5, 'reason': 'sorry'}""");
        put("sellers/di/payout-holds/h", "{'reason': 'papers'}");
        require(world, "DELETE", "sellers/di/payout-holds/h", "");
        put("payout-runs/run", "{'currency': 'USD', 'minimum': 50000}");
        put(
                "payout-schedules/weekly",
                "{'currency': 'USD', 'every_s': 604800, 'first_at': '2099-01-01', 'gateway': 'b'}");
        require(world, "POST", "keys", """
                {'name': 'desk', 'scope': 'finance', 'expires_at': '2099-01-01T00:00:00Z', 'max_amount': {'USD': 500}}""");
    }

    /** At the first gateway, whose profile says so. */
    private void captureOnce() {
        put("checkouts/one-capture?wait=5", TWO_LEGS.formatted("tok", ""));
        put("checkouts/one-capture/refunds/r?wait=5", "{'seller': 'kim', 'amount': 100}");
        String capture = operationAt(world.gateway(), "one-capture", OperationType.CAPTURE, 4000);
        world.gateway().control("POST", "/sim/chargebacks", "{\"operation\": \"" + capture + "\", \"amount\": 780}");
        put("checkouts/half-decided?wait=5&until=authorized", TWO_LEGS.formatted("tok", "'capture': 'manual',"));
        require(world, "POST", "checkouts/half-decided/legs/jo/capture", "");
        Instant retryUntil = Instant.ofEpochMilli(Timeline.EPOCH_MS).plusSeconds(1800);
        put("checkouts/second-card?wait=5", TWO_LEGS.formatted("tok_decline", "'retry_until': '" + retryUntil + "',"));
        put("checkouts/second-card/attempts/2?wait=5", "{'payment_methods': [{'gateway': 'b', 'token': 'tok'}]}");
    }

    private void reserveAndWriteOff() {
        put("sellers/ivy/settings", "{'reserve': {'bps': 1000, 'hold_s': 3600}, 'payout_group': 'weekly'}");
        put("sellers/ivy/destination", "{'account': 'acct_ivy'}");
        put("checkouts/reserved?wait=5", RESERVED);
        put("sellers/lee/adjustments/a", """
                {'debit': 'seller:lee:payable', 'credit': 'platform:adjustments', 'currency': 'USD', 'amount': 70, 'reason': 'damage'}""");
        put("sellers/lee/write-offs/w", "{'currency': 'USD', 'amount': 20, 'reason': 'small'}");
    }

    /** The first is approved, and the second still waits. */
    private void askApprovals() {
        String clerk = require(world, "POST", "keys", """
                {'name': 'clerk', 'scope': 'adjustments', 'daily_amount': {'USD': 1000}, 'approval_above': {'USD': 600}}""").text("key");
        require(world, "POST", "approvals/" + askApproval(clerk, "granted") + "/approve", "");
        askApproval(clerk, "waiting");
    }

    private String askApproval(String key, String id) {
        world.time().passMs(2000);
        List<Reply> replies = new ArrayList<>();
        String credit = """
                {"debit": "platform:adjustments", "credit": "seller:max:payable", "currency": "USD", "amount": 700, "reason": "a bonus"}""";
        world.client()
                .callWithKey(key, world.anyMachine(), "PUT", "/v1/sellers/max/adjustments/" + id, credit, replies::add);
        world.time().passUntil(() -> !replies.isEmpty(), 10_000);
        assertThat(replies).map(reply -> reply.text("code")).containsExactly("awaiting_approval");
        return replies.getFirst().text("approval");
    }

    private Disk backUp() {
        Copier copier = new Copier(world);
        copier.start();
        assertThat(world.time().passUntil(() -> copier.count() > 0, 60_000)).isTrue();
        Copier.Copy copy = copier.copies().getFirst();
        Disk backup = copier.write(copy);
        Encoder manifest = new Encoder();
        copy.manifest().write(manifest);
        Format.BACKUP.write(backup, "manifest", FeatureLevel.V0_7, manifest);
        return backup;
    }

    private void noteAnswer(String path) {
        answers.addObject()
                .put("path", "/v1/" + path)
                .set("body", world.client().get("/v1/" + path));
    }

    private void sell(String id) {
        Reply reply = put("checkouts/" + id + "?wait=5", CART);
        assertThat(List.of(reply.text("status"), reply.text("gateway"))).containsExactly("completed", "b");
    }

    private Reply put(String path, String json) {
        return require(world, "PUT", path, json);
    }
}

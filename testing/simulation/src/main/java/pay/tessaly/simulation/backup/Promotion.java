package pay.tessaly.simulation.backup;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.check.UnknownTransfers;
import pay.tessaly.simulation.payments.UntracedOrders;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Loses a history that has every kind of payment which a restored cluster could get wrong, and takes the copy through each
 * stage. It does nothing until it is promoted, and moves no new money until an operator resumes it.
 */
public final class Promotion extends RestoreScenario {
    private static final String FAILED_SINCE = "/v1/sellers/open/payouts/first";
    private static final String STILL_OWED = "/v1/sellers/owed/payouts/p";
    private static final String PENDING = "/v1/sellers/pending/payouts/p";
    private static final String RETURNED = "/v1/sellers/returned/payouts/p";
    private static final String PAYOUT = "{\"currency\": \"USD\", \"amount\": 1000}";
    private static final String MANUAL_ORDER = order("late").replace("\"legs\"", "\"capture\": \"manual\", \"legs\"");
    static final String SLOW_BANK = "{\"async\": 1, \"latency_ms\": {\"p50\": 100000, \"p99\": 100000}}";
    private static final Response REJECTED = new Response(400, Headers.JSON, new byte[0]);
    private static final long QUIET_MS = 70_000;

    private final Timeline time;
    private final RestoreSteps steps;
    private final Map<String, String> failedRequests = new LinkedHashMap<>();
    private final List<String> writes = new ArrayList<>();
    private int webhooks;

    public Promotion(World world) {
        super(world);
        time = world.time();
        steps = new RestoreSteps(world);
        world.receiveWebhooks((_, respond) -> {
            webhooks++;
            respond.accept(new Response(204, Headers.NONE, new byte[0]));
        });
        world.gateway().onCall((_, request) -> {
            if (request.method().equals("POST")) {
                writes.add(request.target());
            }
        });
        world.gateway().setWeather(Weather.INSTANT);
        client.await("PUT", "/v1/webhooks/shop", "{\"url\": \"http://shop/hooks\"}");
        List.of("open", "owed", "pending", "returned", "refunded", "disputed").forEach(seller -> sell(seller, seller));
        sell("shared", "left", "right");
        world.gateway().intercept(request -> request.target().equals("/v1/payouts") ? REJECTED : null);
        client.await("PUT", FAILED_SINCE, PAYOUT);
        client.await("PUT", STILL_OWED, PAYOUT);
        startBackups();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        makeHistoryToLose();
        String lostCursor = client.get("/v1/journal?limit=1000").path("next").asString();
        world.machines().forEach(Machine::kill);
        writes.clear();
        time.passMs(1000);
        webhooks = 0;

        steps.start(copy.manifest(), backup, copy.manifest().placement());
        checkStandby();
        expect(client.await("GET", "/v1/journal?after=" + lostCursor, ""), "code", "cursor_lost");
        steps.promote();
        checkReplay();
        checkResume();
        Violation.unless(webhooks == 0, "a suspended webhook was sent");
        client.await("POST", "/v1/webhooks/shop/reinstate", "");
        Violation.unless(time.passUntil(() -> webhooks > 0, 5000), "a reinstated webhook got nothing");
    }

    private void makeHistoryToLose() {
        time.passMs(QUIET_MS);
        // It fails by itself only if no leader has changed, and no copy of it can be held up.
        String reference = client.get("/v1/session").path("cluster").asString() + ":p:open:first:1";
        client.await(
                "POST", "/v1/stuck-calls/settle", "{\"reference\": \"" + reference + "\", \"outcome\": \"failed\"}");
        time.passMs(2 * QUIET_MS);
        expect(client.await("GET", FAILED_SINCE, ""), "status", "failed");
        world.gateway().intercept(_ -> null);
        expect(put("/v1/sellers/open/payouts/second", PAYOUT), "status", "paid");

        fail("/v1/sellers/late/payouts/early", PAYOUT);
        put("/v1/checkouts/late", MANUAL_ORDER);
        fail("/v1/checkouts/late/refunds/early", refund("late"));
        captureLate();

        expect(put("/v1/checkouts/refunded/refunds/r", refund("refunded")), "status", "succeeded");
        expect(put("/v1/checkouts/shared/refunds/r", refund("left")), "status", "succeeded");
        sell("lost", "orphan");
        expect(put("/v1/checkouts/lost/refunds/r", refund("orphan")), "status", "succeeded");
        sell("charged-back", "disputed");
        takeBack("chargebacks", OperationType.CAPTURE, "charged-back");
        expect(put(RETURNED, PAYOUT), "status", "paid");
        takeBack("payout-returns", OperationType.PAYOUT, "returned");

        world.gateway().setWeather(Weather.parse(SLOW_BANK));
        expect(client.await("PUT", PENDING + "?wait=1", PAYOUT), "status", "pending");
        world.gateway().setWeather(Weather.INSTANT);
    }

    private void checkStandby() {
        List<Reply> replies = new ArrayList<>();
        client.call("PUT", "/v1/checkouts/new", order("new"), replies::add);
        client.call("PUT", PENDING, PAYOUT, replies::add);
        time.passMs(QUIET_MS);
        replies.forEach(reply -> Violation.unless(reply.isRefusal(), "a copy took new work: %s", reply));
        expect(client.await("GET", "/v1/checkouts/shared", ""), "status", "completed");
        expect(client.await("POST", "/v1/restore/resume", "{}"), "code", "not_promoted");
        Violation.unless(writes.isEmpty() && webhooks == 0, "a copy that was only started wrote %s", writes);
    }

    private void checkReplay() {
        put("/v1/checkouts/late", MANUAL_ORDER);
        put("/v1/checkouts/charged-back", order("disputed"));
        steps.await("can_resume");
        captureLate();
        sell("charged-back", "disputed");
        expect(put("/v1/checkouts/new", order("new")), "code", UntracedOrders.codeIn(world));
        failedRequests.forEach((path, body) -> expect(put(path, body), "code", "never_made"));
        Violation.unless(put(PENDING, PAYOUT).isSuccess(), "the pending payout wasn't booked");
        steps.require("book", "");
        expect(client.await("GET", RETURNED, ""), "status", "returned");
        expect(client.await("GET", "/v1/sellers/open/payouts/second", ""), "status", "paid");
        expect(client.await("GET", "/v1/checkouts/refunded/refunds/r?wait=9", ""), "status", "succeeded");
        Violation.unless(writes.isEmpty(), "recovery wrote %s", writes);
    }

    private void checkResume() {
        expect(client.await("POST", "/v1/restore/resume", "{}"), "code", "undecided");
        time.passMs(10_000);
        steps.require("fail", "{\"ids\": [\"open/first\"]}");
        expect(client.await("GET", FAILED_SINCE, ""), "status", "failed");
        Reply resumed = steps.resume("{\"unsent\": \"send\"}");
        String held = resumed.body().path("overstated").toString();
        Violation.unless(held.equals("[]"), "these sellers are held: %s", held);
        if (UnknownTransfers.hasShortKeys(world)) {
            // An earlier leader may have sent it under a key that is forgotten. The operator fails it, and the next run
            // pays.
            expect(client.await("GET", STILL_OWED + "?wait=59", ""), "status", "failed");
        } else {
            expect(client.await("GET", STILL_OWED + "?wait=9", ""), "status", "paid");
        }

        client.await("PUT", "/v1/payout-runs/next", "{\"currency\": \"USD\"}");
        time.passMs(QUIET_MS);
        Map<String, Long> owed = Map.of(
                "open",
                1000L,
                "owed",
                1000L,
                "pending",
                1000L,
                "returned",
                2000L,
                "refunded",
                400L,
                "disputed",
                1000L,
                "late",
                1000L,
                "left",
                400L,
                "right",
                1000L,
                "orphan",
                0L);
        expect(put("/v1/checkouts/lost", order("orphan")), "status", "completed");
        expect(put("/v1/sellers/orphan/payouts/p", PAYOUT), "reason", "insufficient_funds");
        owed.forEach((seller, amount) -> {
            long paid = operations(OperationType.PAYOUT, seller).stream()
                    .mapToLong(OperationRecord::amount)
                    .sum();
            Violation.unless(paid == amount, "%s was sent %d, not %d", seller, paid, amount);
        });
    }

    private void captureLate() {
        put("/v1/checkouts/late", MANUAL_ORDER);
        expect(client.await("POST", "/v1/checkouts/late/capture?wait=5", ""), "status", "completed");
    }

    private void takeBack(String how, OperationType type, String owner) {
        String id = operations(type, owner).getFirst().id();
        world.gateway().control("POST", "/sim/" + how, "{\"operation\": \"" + id + "\"}");
    }

    private List<OperationRecord> operations(OperationType type, String owner) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type
                        && owner.equals(type == OperationType.PAYOUT ? each.seller() : each.checkout()))
                .toList();
    }

    private void fail(String path, String body) {
        expect(put(path, body), "status", "failed");
        failedRequests.put(path, body);
    }

    private void sell(String checkout, String... sellers) {
        expect(put("/v1/checkouts/" + checkout, order(sellers)), "status", "completed");
    }

    private static String order(String... sellers) {
        List<String> legs = new ArrayList<>();
        for (String seller : sellers) {
            legs.add("{\"seller\": \"" + seller + "\", \"amount\": 1000}");
        }
        return "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", \"legs\": " + legs + '}';
    }

    private static String refund(String seller) {
        return "{\"seller\": \"" + seller + "\", \"amount\": 600}";
    }

    private Reply put(String path, String body) {
        return client.await("PUT", path + "?wait=5", body);
    }

    static void expect(Reply reply, String field, String value) {
        Violation.unless(reply.text(field).equals(value), "%s should be %s: %s", field, value, reply);
    }
}

package pay.tessaly.simulation.backup;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Sends requests again at the worst time after a restore. No answer may contradict what the gateway did. */
public final class EarlyResends extends RestoreScenario {
    private static final String PAYOUT = "/v1/sellers/a/payouts/slow";
    private static final String RUN_PAYOUT = "/v1/sellers/b/payouts/run-monday";
    private static final String PENDING_PAYOUT = "/v1/sellers/d/payouts/run-monday";
    private static final String AMOUNT = "{\"currency\": \"USD\", \"amount\": 300}";
    private static final String REFUND = "/v1/checkouts/refunded/refunds/r";
    private static final String PART = "{\"seller\": \"b\", \"amount\": 400}";
    private static final String MANUAL = ", \"capture\": \"manual\"";
    private static final List<String> REASONS = List.of("capture_declined", "timed_out", "canceled");
    private static final long RESEND_MS = 45_000;
    private static final long PATIENCE_MS = 150_000;

    public EarlyResends(World world) {
        super(world);
        startBackups();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        world.gateway().setWeather(Weather.INSTANT);
        submit("sale", "a", "");
        submit("refunded", "b", MANUAL);
        client.await("POST", "/v1/checkouts/refunded/capture?wait=3", "");
        expect(client.await("PUT", REFUND + "?wait=3", PART), "status", "succeeded");
        REASONS.forEach(this::undo);
        submit("shipped", "c", MANUAL);
        expect(client.await("POST", "/v1/checkouts/shipped/capture?wait=3", ""), "status", "completed");
        submit("abandoned", "c", MANUAL);
        expect(client.await("PUT", RUN_PAYOUT + "?wait=3", AMOUNT), "status", "paid");
        submit("covering", "d", "");
        world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        expect(client.await("PUT", PENDING_PAYOUT + "?wait=1", AMOUNT), "status", "pending");
        world.gateway().setWeather(Weather.parse("{\"late\": 1, \"late_ms\": [25000, 25000]}"));
        expect(client.await("PUT", PAYOUT + "?wait=1", AMOUNT), "status", "pending");
        world.gateway().setWeather(Weather.INSTANT);
        world.machines().forEach(Machine::kill);
        RestoreSteps steps = restoreAndPromote(copy, backup);
        submit("refunded", "b", MANUAL);
        submit("covering", "d", "");
        expect(client.await("PUT", PENDING_PAYOUT, AMOUNT.replace("300", "200")), "code", "id_reused");
        expect(client.await("PUT", PENDING_PAYOUT, AMOUNT), "status", "pending");
        world.time().passMs(world.time().between(1, 5000));
        Restarts.ofLeader(world, ShardKinds.LEDGER, "d");
        resendUntilThePayoutIsBooked();
        // A payout run that is made again uses its id for whatever the balance is by then.
        expect(client.await("PUT", RUN_PAYOUT, AMOUNT.replace("300", "200")), "code", "id_reused");
        resume(steps);
        // Its checkout is known from the gateway's record, although the capture has yet to be sent again.
        expect(client.await("PUT", REFUND + "?wait=3", PART), "status", "succeeded");
        client.await("POST", "/v1/checkouts/refunded/capture?wait=3", "");
        expect(client.await("PUT", REFUND + "?wait=3", PART), "status", "succeeded");
        expect(client.await("PUT", "/v1/sellers/a/payouts/new", AMOUNT), "reason", "insufficient_funds");
        expect(client.await("PUT", REFUND + "2", PART.replace("400", "700")), "reason", "exceeds_captured");

        retryAnOldCallbackWhileSearchesFail();
        for (String reason : REASONS) {
            expect(submitToBeUndone(reason, "?wait=9"), "reason", reason);
        }
        submit("shipped", "c", MANUAL);
        expect(client.await("POST", "/v1/checkouts/shipped/cancel", ""), "code", "already_completed");
        submit("abandoned", "c", MANUAL);
        expect(client.await("POST", "/v1/checkouts/abandoned/cancel?wait=3", ""), "status", "compensated");

        expect(client.await("GET", RUN_PAYOUT, ""), "status", "paid");
        world.time().passMs(RESEND_MS);
        expect(client.await("GET", PENDING_PAYOUT, ""), "status", "paid");
        List<String> transfers = world.gateway().operations().stream()
                .filter(each -> each.payout() != null || each.refund() != null)
                .map(each -> each.type().label() + ' ' + each.seller() + ' ' + each.amount())
                .sorted()
                .toList();
        Violation.unless(
                transfers.equals(List.of(
                        "payout a 300",
                        "payout b 300",
                        "payout d 300",
                        world.gateway().hasOneCapture() ? "refund null 400" : "refund b 400")),
                "the gateway made %s",
                transfers);
    }

    private void retryAnOldCallbackWhileSearchesFail() {
        Response down = new Response(502, Headers.NONE, new byte[0]);
        world.gateway().intercept(request -> request.target().contains(":v:") ? down : null);
        submitToBeUndone("canceled", "?wait=1");
        String cluster = client.get("/v1/session").path("cluster").asString();
        world.gateway().callBack("""
                {"operation": {"id": "op_old", "type": "capture", "status": "succeeded", "reference": "%s:c:canceled:c:1"}}""".formatted(cluster));
        world.time().passMs(1000);
        world.gateway().intercept(_ -> null);
    }

    private void undo(String reason) {
        submitToBeUndone(reason, "?wait=1&until=authorized");
        if (reason.equals("canceled")) {
            client.await("POST", "/v1/checkouts/canceled/cancel", "");
        }
        String path = "/v1/checkouts/" + reason;
        world.time().passMs(RESEND_MS);
        expect(client.await("GET", path, ""), "status", "compensated");
        expect(client.await("GET", path, ""), "reason", reason);
    }

    private Reply submitToBeUndone(String reason, String query) {
        String token = reason.equals("capture_declined") ? "tok_decline_capture" : "tok_slow_capture";
        return client.await(
                "PUT", "/v1/checkouts/" + reason + query, """
                {"shopper": "u", "currency": "USD", "payment_method": "%s", "timeout_s": %d, "legs": [{"seller": "c", "amount": 1000}]}""".formatted(token, reason.equals("timed_out") ? 2 : 900));
    }

    /** The restored books lack the sale that covered the payout, and the capture that the refund is of. */
    private void resendUntilThePayoutIsBooked() {
        Map<String, Reply> latest = new TreeMap<>();
        long startMs = world.time().nowMs();
        do {
            Violation.unless(world.time().nowMs() < startMs + PATIENCE_MS, "the payout was never booked: %s", latest);
            client.call("PUT", PAYOUT, AMOUNT, reply -> latest.put(PAYOUT, reply));
            client.call("PUT", REFUND, PART, reply -> latest.put(REFUND, reply));
            world.time().passMs(1000);
            new TreeMap<>(latest)
                    .forEach((path, reply) -> Violation.unless(
                            reply.isRetriable() || (path.equals(PAYOUT) ? isPaid(reply) : isBookedRefund(reply)),
                            "the gateway made this one: %s",
                            reply));
        } while (world.time().nowMs() < startMs + RESEND_MS
                || latest.values().stream().noneMatch(EarlyResends::isPaid));
    }

    /** It is pending while its entries are on their way to the ledger, and only once its checkout has been looked up. */
    private boolean isBookedRefund(Reply reply) {
        return reply.text("status").matches("pending|succeeded")
                && client.await("GET", "/v1/checkouts/refunded?wait=3", "")
                        .text("status")
                        .equals("completed")
                && client.await("GET", REFUND + "?wait=3", "").text("status").equals("succeeded");
    }

    private static boolean isPaid(Reply reply) {
        return reply.text("status").equals("paid");
    }

    private Reply submit(String id, String seller, String more) {
        return client.await("PUT", "/v1/checkouts/" + id + "?wait=3", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "%s", "amount": 1000}]%s}""".formatted(seller, more));
    }

    private static void expect(Reply reply, String field, String value) {
        Violation.unless(reply.text(field).equals(value), "%s should be %s: %s", field, value, reply);
    }
}

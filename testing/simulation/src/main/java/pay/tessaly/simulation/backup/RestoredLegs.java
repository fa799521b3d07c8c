package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Holds whose legs were captured after the backup. The restored cluster must book each as it was, and move no money again. */
public final class RestoredLegs extends RestoreScenario {
    private static final String REDUCED = "{\"amount\": 600, \"fee\": 7, \"tax\": 33}";
    private static final List<String> HOLDS = List.of("resent", "forgotten", "half", "swept", "expired", "delayed");
    private static final Response NOTHING_FOUND =
            new Response(200, Headers.JSON, "{\"operations\": []}".getBytes(UTF_8));
    private static final long LOOKED_UP_MS = 70_000;
    private static final long WEEK_MS = 7 * 86_400_000L;

    public RestoredLegs(World world) {
        super(world);
        world.gateway().setWeather(Weather.INSTANT);
        place("expired", "tok");
        world.machines().forEach(Machine::kill);
        world.time().passMs(WEEK_MS - 86_400_000);
        world.machines().forEach(Machine::start);
        HOLDS.forEach(id -> place(id, "tok"));
        place("undone", "tok_decline_second_capture");
        post("half/legs/b/capture", "");
        startBackups();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        HOLDS.forEach(id -> post(id + "/legs/a/capture", REDUCED));
        post("resent/legs/b/cancel", "");
        post("resent/legs/c/capture", "");
        post("undone/capture", "");
        Map<String, JsonNode> before = new TreeMap<>();
        HOLDS.forEach(id -> before.put(id, legs(id).path(0).path("capture")));
        expect(client.await("GET", "/v1/checkouts/resent?wait=5", ""), "/status", "completed");
        expect(client.await("GET", "/v1/checkouts/undone?wait=5", ""), "/status", "compensated");
        int movedBefore = movements().size();

        world.machines().forEach(Machine::kill);
        world.time().passMs(2 * 86_400_000);
        world.gateway().intercept(request -> request.target().contains(":c:delayed:") ? NOTHING_FOUND : null);
        RestoreSteps steps = restoreAndPromote(copy, backup);

        // This one's capture was held up, and shows only after the first searches.
        world.time().afterMs(30_000, () -> world.gateway().intercept(_ -> null));
        List<Runnable> answers = List.of(
                // Its void is no sign that it was undone.
                expectSoon("resent/legs/a/capture", REDUCED, "/legs/0/status", "captured"),
                expectSoon("resent/legs/c/capture", "", "/legs/2/status", "captured"),
                // This was refused before. The capture that it finds was refunded.
                expectSoon("undone/legs/a/capture", "", "/code", "already_compensated"),
                // The restored books show this one as untouched, so a job that sweeps up old holds would take all of
                // it.
                expectSoon("swept/capture", "", "/code", "captured_per_leg"),
                // A new capture waits for the resume, since its leg may have been canceled.
                expectSoon("half/legs/c/capture", "", "/code", "never_made"),
                expectSoon("delayed/capture", "", "/code", "captured_per_leg"));
        world.time().passMs(LOOKED_UP_MS);
        answers.forEach(Runnable::run);
        expect(client.await("GET", "/v1/checkouts/undone", ""), "/status", "compensated");
        expect(client.await("GET", "/v1/checkouts/undone", ""), "/reason", "capture_declined");
        resume(steps);
        expect(post("half/legs/c/capture", ""), "/code", "hold_in_doubt");
        expect(client.await("GET", "/v1/checkouts/half", ""), "/hold_in_doubt", "true");
        expect(post("half/confirm", ""), "/hold_in_doubt", "");
        expect(post("half/legs/c/capture", ""), "/legs/2/status", "captured");
        for (String id : List.of("forgotten", "half")) {
            expect(post(id + "/legs/a/cancel", ""), "/code", "leg_already_captured");
        }
        for (String id : List.of("resent", "forgotten", "swept", "delayed")) {
            expect(post(id + "/legs/b/cancel", ""), "/legs/1/status", "canceled");
        }
        for (String id : List.of("forgotten", "swept", "delayed")) {
            expect(post(id + "/legs/c/cancel", ""), "/legs/2/status", "canceled");
        }
        for (String id : HOLDS) {
            expect(client.await("GET", "/v1/checkouts/" + id + "?wait=9", ""), "/status", "completed");
            Violation.unless(
                    legs(id).path(0).path("capture").equals(before.get(id)), "%s was booked as %s", id, legs(id));
        }
        Violation.unless(movements().size() == movedBefore + 1, "only one capture is new among %s", movements());
        long payable = client.get("/v1/accounts/seller:a:payable?currency=USD")
                .path("balance")
                .asLong();
        Violation.unless(payable == HOLDS.size() * 560L, "seller a has %d", payable);
    }

    private List<OperationRecord> movements() {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE || each.type() == OperationType.REFUND)
                .toList();
    }

    private void place(String id, String token) {
        String order = """
            {"shopper": "u", "currency": "USD", "payment_method": "%s", "capture": "manual", "legs": [
             {"seller": "a", "amount": 1000, "fee": 100, "tax": 80}, {"seller": "b", "amount": 500}, {"seller": "c", "amount": 70}]}""".formatted(token);
        expect(client.await("PUT", "/v1/checkouts/" + id + "?wait=3&until=authorized", order), "/status", "authorized");
    }

    private Reply post(String path, String body) {
        return client.await("POST", "/v1/checkouts/" + path + "?wait=9", body);
    }

    /** Sends a call from now on. The result checks its first definite answer, which must have come. */
    private Runnable expectSoon(String path, String body, String pointer, String value) {
        List<Reply> replies = new ArrayList<>();
        client.insist("POST", "/v1/checkouts/" + path + "?wait=9", body, replies::add);
        return () -> {
            Violation.unless(!replies.isEmpty(), "%s still waits for the search", path);
            expect(replies.getFirst(), pointer, value);
        };
    }

    private JsonNode legs(String id) {
        return client.get("/v1/checkouts/" + id).path("legs");
    }

    private static void expect(Reply reply, String pointer, String value) {
        Violation.unless(
                reply.body().at(pointer).asString("").equals(value), "%s should be %s: %s", pointer, value, reply);
    }
}

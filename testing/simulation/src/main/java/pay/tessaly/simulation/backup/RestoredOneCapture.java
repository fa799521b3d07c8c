package pay.tessaly.simulation.backup;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.reconcile.Trade;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Orders with one capture, whose legs were decided, refunded and disputed after the backup. The gateway names no seller for any of that,
 * yet the restored cluster must give each leg and each seller what they had, and move no money again. Where it can't know a dispute's
 * shares, a break must send finance to its own record of them.
 */
public final class RestoredOneCapture extends RestoreScenario {
    private static final String REDUCED = "{\"id\": \"parcel-7\", \"amount\": 600, \"fee\": 7, \"tax\": 33}";
    private static final List<String> LEGS = List.of(
            "{\"seller\": \"a\", \"amount\": 1000, \"fee\": 100, \"tax\": 80}",
            "{\"seller\": \"b\", \"amount\": 500}",
            "{\"seller\": \"c\", \"amount\": 70}");
    private static final List<String> ENDED =
            List.of("shipped", "expired", "declined", "refunded-first", "disputed-first", "lost", "overlapped");
    private static final long DAY_MS = 86_400_000;

    public RestoredOneCapture(World world) {
        super(world);
        world.gateway().setWeather(Weather.INSTANT);
        world.gateway().state("{\"hold_ms\": " + 5 * DAY_MS + '}');
        place("expired", "tok", "manual", LEGS);
        world.machines().forEach(Machine::kill);
        world.time().passMs(4 * DAY_MS + 17 * 3_600_000);
        world.machines().forEach(Machine::start);
        List.of("shipped", "half").forEach(id -> place(id, "tok", "manual", LEGS));
        place("declined", "tok_decline_capture", "manual", LEGS);
        List.of("refunded-first", "disputed-first", "overlapped").forEach(id -> place(id, "tok", "automatic", LEGS));
        startBackups();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        for (String id : List.of("shipped", "expired", "declined", "half")) {
            expect(post(id + "/legs/a/capture", REDUCED), "/legs/0/status", "capturing");
        }
        for (String id : List.of("shipped", "declined")) {
            post(id + "/legs/b/cancel", "");
            post(id + "/legs/c/capture", "");
        }
        place("lost", "tok", "automatic", LEGS);
        place("lost-hold", "tok", "manual", LEGS);
        JsonNode expiry = client.get("/v1/checkouts/lost-hold").path("capture_before");
        long refunded = world.time().between(1, 500);
        long disputed = world.time().between(1, 1000);
        refund("shipped", "c", 30);
        refund("lost", "b", refunded);
        refund("refunded-first", "b", refunded);
        List.of("refunded-first", "disputed-first", "lost").forEach(id -> dispute(id, disputed));
        refund("disputed-first", "b", 100);
        JsonNode lostShares = disputeBesideOpenRefund("overlapped");
        world.machines().forEach(Machine::kill);
        world.time().passMs(2 * 3_600_000);
        world.machines().forEach(Machine::start);
        expect(client.await("GET", "/v1/checkouts/expired?wait=9", ""), "/legs/1/reason", "timed_out");
        Map<String, String> before = books();
        int movedBefore = movements().size();
        world.machines().forEach(Machine::kill);

        RestoreSteps steps = restoreAndPromote(copy, backup);
        client.insist("PUT", "/v1/checkouts/lost", order("tok", "automatic", LEGS.reversed()), _ -> {});
        client.insist("PUT", "/v1/checkouts/lost-hold", order("tok", "manual", LEGS), _ -> {});
        // A parked hold that has no row is looked up only when a request concerns it.
        client.insist("POST", "/v1/checkouts/declined/legs/a/capture", REDUCED, _ -> {});
        world.time().passMs(70_000);
        resume(steps);
        steps.book();
        world.time().passMs(10_000);
        Set<String> inDoubt = Set.of("refunded-first", "disputed-first", "lost", "overlapped");
        Violation.unless(checkoutsWithBreaks().equals(inDoubt), "the breaks are %s", openBreaks());
        JsonNode holds = client.get("/v1/sellers/b/payout-holds");
        Violation.unless(!holds.path("holds").isEmpty(), "a seller whose share is in doubt has no hold");
        Violation.unless(!books().equals(before), "the lost refund made no difference to %s", before);
        expect(client.await("PUT", sharesOf("overlapped"), lostShares.toString()), "/legs/0/seller", "a");
        for (JsonNode found : openBreaks()) {
            Violation.unless(
                    found.path("cause").asString().equals("shares_in_doubt")
                            && found.path("surplus").isEmpty(),
                    "%s is about more than shares",
                    found);
            String resolve = "/v1/reconciliation/breaks/" + found.path("id").asString() + "/resolve";
            expect(
                    client.await("POST", resolve, "{\"resolution\": \"write_off\", \"note\": \"checked\"}"),
                    "/status",
                    "resolved");
        }
        Violation.unless(books().equals(before), "the books had %s, and now have %s", before, books());
        Violation.unless(movements().size() == movedBefore, "money moved again: %s", movements());

        expect(client.await("GET", "/v1/checkouts/lost-hold", ""), "/capture_before", expiry.asString());

        // Its leg's capture made no call, so only its client can tell of it.
        expect(client.await("GET", "/v1/checkouts/half", ""), "/hold_in_doubt", "true");
        post("half/confirm", "");
        post("half/legs/a/capture", REDUCED);
        post("half/legs/b/cancel", "");
        expect(post("half/legs/c/capture", ""), "/legs/2/status", "captured");
        Violation.unless(
                movements().size() == movedBefore + 1 && movements().getLast().amount() == 670,
                "only one capture is new among %s",
                movements());

        steps.finish();
        dispute("shipped", 100);
        Violation.unless(openBreaks().isEmpty(), "a dispute after the finish has opened %s", openBreaks());
    }

    /** The refund is declined afterwards, and so has no row. Returns the dispute's shares. */
    private JsonNode disputeBesideOpenRefund(String id) {
        String refund = "/v1/checkouts/" + id + "/refunds/r";
        world.gateway()
                .intercept(request ->
                        request.target().equals("/v1/refunds") ? new Response(429, Headers.NONE, new byte[0]) : null);
        expect(client.await("PUT", refund, "{\"seller\": \"b\", \"amount\": 400}"), "/status", "pending");
        dispute(id, 700);
        world.gateway().setWeather(Weather.parse("{\"decline_refund\": 1}"));
        world.gateway().intercept(_ -> null);
        expect(client.await("GET", refund + "?wait=9", ""), "/status", "failed");
        world.gateway().setWeather(Weather.INSTANT);
        return client.get(sharesOf(id));
    }

    private String sharesOf(String checkout) {
        return Trade.readAll(world, "/v1/late-facts?after=", "", "late_facts").stream()
                .filter(fact -> fact.path("checkout").asString("").equals(checkout))
                .map(fact -> "/v1/late-facts/" + fact.path("id").asString() + "/shares")
                .findFirst()
                .orElseThrow();
    }

    private List<JsonNode> openBreaks() {
        return Trade.readAll(world, "/v1/reconciliation/breaks?status=open&after=", "", "breaks");
    }

    private Set<String> checkoutsWithBreaks() {
        return openBreaks().stream()
                .map(found -> found.path("checkout").asString(""))
                .collect(Collectors.toSet());
    }

    /** Each ended order's status and legs, and each seller's balance. */
    private Map<String, String> books() {
        Map<String, String> all = new TreeMap<>();
        for (String id : ENDED) {
            JsonNode checkout = client.get("/v1/checkouts/" + id + "?wait=9");
            all.put(
                    id,
                    checkout.path("status").asString()
                            + ' '
                            + checkout.path("reason").asString(""));
            for (JsonNode leg : checkout.path("legs")) {
                all.put(
                        id + ' ' + leg.path("seller").asString(),
                        List.of("status", "reason", "capture", "refunded", "charged_back").stream()
                                .map(leg::path)
                                .toList()
                                .toString());
            }
        }
        for (String seller : List.of("a", "b", "c")) {
            all.put(
                    seller,
                    client.get("/v1/accounts/seller:" + seller + ":payable?currency=USD")
                            .path("balance")
                            .toString());
        }
        return all;
    }

    private void refund(String id, String seller, long amount) {
        expect(client.await("GET", "/v1/checkouts/" + id + "?wait=9", ""), "/status", "completed");
        String body = "{\"seller\": \"%s\", \"amount\": %d}".formatted(seller, amount);
        expect(client.await("PUT", "/v1/checkouts/" + id + "/refunds/r?wait=9", body), "/status", "succeeded");
    }

    private void dispute(String id, long amount) {
        OperationRecord capture = movements().stream()
                .filter(each -> id.equals(each.checkout()))
                .findFirst()
                .orElseThrow();
        world.gateway()
                .control(
                        "POST",
                        "/sim/chargebacks",
                        "{\"operation\": \"%s\", \"amount\": %d}".formatted(capture.id(), amount));
        world.time().passMs(3000);
        expect(client.await("GET", "/v1/checkouts/" + id, ""), "/charged_back", Long.toString(amount));
    }

    private List<OperationRecord> movements() {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE || each.type() == OperationType.REFUND)
                .toList();
    }

    private static String order(String token, String capture, List<String> legs) {
        return "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"%s\", \"capture\": \"%s\", \"legs\": %s}"
                .formatted(token, capture, legs);
    }

    private void place(String id, String token, String capture, List<String> legs) {
        String until = capture.equals("manual") ? "authorized" : "final";
        expect(
                client.await("PUT", "/v1/checkouts/" + id + "?wait=9&until=" + until, order(token, capture, legs)),
                "/one_capture",
                "true");
    }

    private Reply post(String path, String body) {
        return client.await("POST", "/v1/checkouts/" + path + "?wait=9", body);
    }

    private static void expect(Reply reply, String pointer, String value) {
        Violation.unless(
                reply.body().at(pointer).asString("").equals(value), "%s should be %s: %s", pointer, value, reply);
    }
}

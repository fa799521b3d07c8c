package pay.tessaly.simulation.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Predicate;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Payouts that nothing can prove unpaid stay open, are listed with their cause, and end by an operator's word. */
public final class StuckCalls implements Scenario {
    private static final String PAYOUTS = "/v1/sellers/a/payouts/";
    private static final Weather CALM = Weather.parse("{\"lose_callback\": 1}");

    private final World world;
    private final Client client;

    public StuckCalls(World world) {
        this.world = world;
        client = world.client();
        world.sendOperatorAway();
    }

    @Override
    public void inspect() {
        world.gateway().setWeather(CALM);
        client.await("PUT", "/v1/checkouts/sale?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1000}]}""");
        world.time().passMs(15_000);
        outlastARequestThatIsFarTooLate();
        failWhatWasNeverSent();
        bookWhatTheSearchMisses();
        List<String> paid = payouts().stream().map(OperationRecord::payout).toList();
        Violation.unless(paid.equals(List.of("late", "canary", "hidden")), "the gateway paid %s", paid);
        JsonNode audit = client.get("/v1/audit");
        Violation.unless(
                audit.findValuesAsString("type").stream()
                        .filter(type -> type.startsWith("call."))
                        .toList()
                        .equals(List.of("call.settled_as_failed", "call.settled_as_succeeded")),
                "the audit feed has %s",
                audit);
    }

    private void outlastARequestThatIsFarTooLate() {
        payOutIn("late", "\"late\": 1, \"late_ms\": [100000, 100000]");
        reject(request -> request.method().equals("POST"));
        world.time().passMs(90_000);
        expectStuck("late", "needs_operator");
        world.time().passMs(20_000);
        expect("late", "paid");
    }

    private void failWhatWasNeverSent() {
        reject(_ -> false);
        payOutIn("lost", "\"drop_request\": 1");
        reject(request -> request.method().equals("POST"));
        world.time().passMs(90_000);
        String failed =
                "{\"reference\": \"%s\", \"outcome\": \"failed\"}".formatted(expectStuck("lost", "needs_operator"));
        expectAnswer(failed, 202);
        reject(_ -> false);
        world.time().passMs(20_000);
        expect("lost", "pending");
        world.time().passMs(20_000);
        expectAnswer(failed, 200);
        expect("lost", "failed");
    }

    /** The feed would show it, so that is out of order too. */
    private void bookWhatTheSearchMisses() {
        world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": 3600000}");
        reject(request -> request.target().startsWith("/v1/settlements"));
        payOutIn("canary", "\"async\": 0");
        payOutIn("hidden", "\"error_500_after\": 1");
        world.time().passMs(120_000);
        String reference = expectStuck("hidden", "needs_operator");
        String succeeded =
                "{\"reference\": \"" + reference + "\", \"outcome\": \"succeeded\", \"gateway_operation\": \"%s\"}";
        expectAnswer(succeeded.formatted("op_mistyped"), 422);
        expectAnswer(succeeded.formatted(payouts().getFirst().id()), 422);
        expect("hidden", "pending");
        expectAnswer(succeeded.formatted(payouts().getLast().id()), 202);
        world.time().passMs(1000);
        expectAnswer(succeeded.formatted(payouts().getLast().id()), 200);
        expect("hidden", "paid");
        expectAnswer("{\"reference\": \"%s\", \"outcome\": \"failed\"}".formatted(reference), 409);
    }

    /** Only its first request meets this weather. */
    private void payOutIn(String id, String weather) {
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1, " + weather + '}'));
        client.await("PUT", PAYOUTS + id, "{\"currency\": \"USD\", \"amount\": 100}");
        world.time().passMs(100);
        world.gateway().setWeather(CALM);
    }

    private void reject(Predicate<Request> which) {
        Response rejection = new Response(404, Headers.JSON, "{}".getBytes(UTF_8));
        world.gateway().intercept(request -> which.test(request) ? rejection : null);
    }

    /** Returns its call's reference. */
    private String expectStuck(String id, String cause) {
        JsonNode stuck = client.get("/v1/stuck-transfers");
        Violation.unless(
                stuck.findValuesAsString("id").equals(List.of(id))
                        && stuck.findValuesAsString("cause").equals(List.of(cause)),
                "%s should be stuck with %s: %s",
                id,
                cause,
                stuck);
        return stuck.at("/transfers/0/waiting/references/0").asString();
    }

    private void expectAnswer(String finding, int status) {
        Reply reply = client.await("POST", "/v1/stuck-calls/settle", finding);
        Violation.unless(reply.status() == status, "%s should get %s: %s", finding, status, reply);
    }

    private void expect(String id, String status) {
        JsonNode payout = client.get(PAYOUTS + id);
        Violation.unless(payout.path("status").asString().equals(status), "it should be %s: %s", status, payout);
    }

    private List<OperationRecord> payouts() {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.PAYOUT)
                .toList();
    }
}

package pay.tessaly.simulation.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Predicate;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** The gateway rejects requests with a 4xx. A payment must end within a minute, and fail only if no money moved. */
public final class Rejections implements Scenario {
    private static final long SETTLE_MS = 60_000;

    private final World world;
    private final Client client;
    private final int status;

    public Rejections(World world) {
        this.world = world;
        client = world.client();
        status = world.time().any(List.of(400, 404, 422));
    }

    @Override
    public void inspect() {
        world.gateway().setWeather(Weather.INSTANT);
        checkOut("sale");
        expectAfter(3000, "/v1/checkouts/sale", "status", "completed");

        reject(status, request -> new String(request.body(), UTF_8).matches(".*(:a:never|:c:half|:p:a:never).*"));
        checkOut("never");
        checkOut("half");
        payOut("never");
        expectAfter(SETTLE_MS, "/v1/checkouts/never", "reason", "authorization_declined");
        expectAfter(0, "/v1/checkouts/half", "status", "compensated");
        expectAfter(0, "/v1/sellers/a/payouts/never", "reason", "declined");

        reject(status, Rejections::isWrite);
        payOut("brief");
        world.time().passMs(5000);
        reject(status, _ -> false);
        expectAfter(SETTLE_MS, "/v1/sellers/a/payouts/brief", "status", "paid");

        world.gateway().setWeather(Weather.parse("{\"late\": 1, \"late_ms\": [29000, 29000], \"lose_callback\": 1}"));
        payOut("held-up");
        world.time().passMs(1000);
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1}"));
        reject(status, Rejections::isWrite);
        expectAfter(SETTLE_MS, "/v1/sellers/a/payouts/held-up", "status", "paid");

        // A wrong key or a wrong address says nothing about any one request.
        reject(world.time().any(List.of(401, 404)), _ -> true);
        payOut("locked-out");
        client.await("PUT", "/v1/checkouts/sale/refunds/stuck", "{\"seller\": \"a\", \"amount\": 1}");
        expectAfter(2 * SETTLE_MS, "/v1/sellers/a/payouts/locked-out", "status", "pending");
        var stuck = client.get("/v1/stuck-transfers");
        Violation.unless(
                stuck.findValuesAsString("id").equals(List.of("locked-out", "stuck"))
                        && stuck.findValuesAsString("cause").stream().allMatch(cause -> cause.startsWith("gateway_")),
                "the stuck list is wrong: %s",
                stuck);
        reject(status, _ -> false);
        expectAfter(SETTLE_MS, "/v1/sellers/a/payouts/locked-out", "status", "paid");

        long paid = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.PAYOUT && each.status() == OperationStatus.SUCCEEDED)
                .count();
        Violation.unless(paid == 3, "the gateway made %s payouts", paid);
        outwaitAnAuthorizationThatIsHeldUp();
        failAPayoutWhoseReferenceIsTaken();
    }

    private void outwaitAnAuthorizationThatIsHeldUp() {
        world.gateway().setWeather(Weather.parse("{\"late\": 1, \"late_ms\": [29000, 29000], \"lose_callback\": 1}"));
        checkOut("held-up");
        world.time().passMs(1000);
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1}"));
        reject(status, request -> request.target().equals("/v1/authorizations"));
        expectAfter(SETTLE_MS, "/v1/checkouts/held-up", "status", "completed");
    }

    /** No copy of it has run, as its next leader is told. So an operation of another amount under its reference isn't its own. */
    private void failAPayoutWhoseReferenceIsTaken() {
        String body = """
                {"reference": "%s:p:a:taken:1", "destination": "a", "amount": 99, "currency": "USD", "metadata": {"payout": "taken"}}""".formatted(world.placement().orElseThrow().clusterName());
        reject(status, _ -> false);
        world.gateway().repeat(new Request("POST", "/v1/payouts", Headers.NONE, body.getBytes(UTF_8)), "other");
        world.time().passMs(5000);
        reject(429, Rejections::isWrite);
        payOut("taken");
        world.time().passMs(500);
        Restarts.ofLeader(world, ShardKinds.LEDGER, "a");
        expectAfter(SETTLE_MS, "/v1/sellers/a/payouts/taken", "status", "failed");
    }

    private void reject(int with, Predicate<Request> which) {
        world.gateway()
                .intercept(request -> which.test(request) ? new Response(with, Headers.NONE, new byte[0]) : null);
    }

    private void checkOut(String id) {
        client.await("PUT", "/v1/checkouts/" + id, """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1000}]}""");
    }

    private void payOut(String id) {
        client.await("PUT", "/v1/sellers/a/payouts/" + id, "{\"currency\": \"USD\", \"amount\": 100}");
    }

    private void expectAfter(long waitMs, String path, String field, String value) {
        world.time().passMs(waitMs);
        var found = client.get(path);
        Violation.unless(found.path(field).asString("").equals(value), "%s should be %s: %s", field, value, found);
    }

    private static boolean isWrite(Request request) {
        return request.method().equals("POST");
    }
}

package pay.tessaly.simulation.payments;

import java.util.List;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** A payout and a refund go unanswered for longer than their keys last. No leader may send them again. */
public record ExpiredKeys(World world) implements Scenario {
    @Override
    public void inspect() {
        world.sendOperatorAway();
        world.gateway().setWeather(Weather.INSTANT);
        world.client().await("PUT", "/v1/checkouts/sale?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1000}]}""");
        world.gateway().intercept(request -> request.method().equals("POST") ? Response.NO_ANSWER : null);
        world.client().await("PUT", "/v1/sellers/a/payouts/p", "{\"currency\": \"USD\", \"amount\": 100}");
        world.client().await("PUT", "/v1/checkouts/sale/refunds/r", "{\"seller\": \"a\", \"amount\": 100}");
        long crashMs = world.time().between(1000, world.shape().keyTtlMs());
        world.time().passMs(crashMs);
        if (world.time().chance(0.5)) {
            world.machines().forEach(Machine::cutPower);
            world.machines().forEach(Machine::start);
        }
        world.time().passMs(world.shape().keyTtlMs() - crashMs);
        world.gateway().intercept(_ -> null);
        world.time().passMs(60_000);

        List<String> causes = world.client().get("/v1/stuck-transfers").findValuesAsString("cause");
        Violation.unless(causes.equals(List.of("needs_operator", "needs_operator")), "they wait for %s", causes);
    }
}

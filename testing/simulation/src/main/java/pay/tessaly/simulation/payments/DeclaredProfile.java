package pay.tessaly.simulation.payments;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A gateway that completes an operation long after it stored an error would pay twice under the standard profile. One node
 * is told so, once, and then no node ever gives such a call a second key.
 */
public record DeclaredProfile(World world) implements Scenario {
    private static final String PAYOUT = "/v1/sellers/a/payouts/p";

    @Override
    public void inspect() {
        world.sendOperatorAway();
        Machine told = world.time().any(world.machines());
        restart(told, new GatewayProfile(30_000, 2000, false, false));
        world.time().passMs(3000);
        restart(told, null);

        world.gateway()
                .control("PUT", "/sim/breaches", "{\"error_completes_ms\": 100000, \"capture_lag_ms\": 3600000}");
        inWeather("error_500_after", "/v1/checkouts/sale", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1000}]}""");
        expect("/v1/checkouts/sale", "completed");
        inWeather("error_500_before", PAYOUT, "{\"currency\": \"USD\", \"amount\": 100}");
        world.time().passMs(110_000);
        expect(PAYOUT, "paid");

        List<OperationType> made =
                world.gateway().operations().stream().map(OperationRecord::type).toList();
        Violation.unless(
                made.equals(List.of(OperationType.AUTHORIZATION, OperationType.CAPTURE, OperationType.PAYOUT)),
                "the gateway made %s",
                made);
    }

    private void restart(Machine machine, @Nullable GatewayProfile declared) {
        machine.declare(declared);
        machine.kill();
        machine.start();
        Violation.unless(world.time().passUntil(world::isReady, 60_000), "the cluster didn't come back: %s", world);
    }

    private void inWeather(String fault, String path, String body) {
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1, \"%s\": 1}".formatted(fault)));
        world.client().await("PUT", path, body);
        world.time().passMs(2000);
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1}"));
    }

    private void expect(String path, String status) {
        world.time().passMs(20_000);
        Reply reply = world.client().await("GET", path, "");
        Violation.unless(reply.text("status").equals(status), "it should be %s: %s", status, reply);
    }
}

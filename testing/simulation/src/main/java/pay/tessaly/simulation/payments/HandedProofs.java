package pay.tessaly.simulation.payments;

import java.util.List;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** A payout meets a stored error, and its leader is restarted during the proof. That must neither start again nor end early. */
public final class HandedProofs implements Scenario {
    private static final String PAYOUT = "/v1/sellers/a/payouts/p";
    private static final Weather CALM = Weather.parse("{\"lose_callback\": 1}");

    /** The proof takes 34 s, and each of the two hand-overs may add 4 s for a canary. */
    private static final long PAID_WITHIN_MS = 45_000;

    private static final long MARGIN_MS = 30_000;

    private final World world;

    public HandedProofs(World world) {
        this.world = world;
    }

    /** From now on. The feed shows an operation that has succeeded, so no double payment would tell that a proof was cut short. */
    static void expectTheMargin(World world) {
        long soonestMs = world.time().nowMs() + MARGIN_MS;
        world.gateway().onCall((caller, request) -> {
            String key = request.headers().get("idempotency-key");
            if (key != null && key.endsWith(":2") && world.time().nowMs() < soonestMs) {
                world.time().fail(caller + " took the key " + key + " within the margin of a lagging search", null);
            }
        });
    }

    @Override
    public void inspect() {
        world.gateway().setWeather(CALM);
        world.client().await("PUT", "/v1/checkouts/sale?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1000}]}""");
        // A sale that the search still misses would hold the proof back by itself.
        world.time().passMs(30_000);
        world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": 30000}");
        String error = world.time().any(List.of("error_500_before", "error_500_after"));
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1, \"" + error + "\": 1}"));
        long startMs = world.time().nowMs();
        expectTheMargin(world);
        world.client().await("PUT", PAYOUT, "{\"currency\": \"USD\", \"amount\": 100}");
        world.time().passMs(100);
        world.gateway().setWeather(CALM);

        world.time().passMs(world.time().between(1000, 25_000));
        Restarts.ofLeader(world, ShardKinds.LEDGER, "a");
        world.time().passMs(startMs + PAID_WITHIN_MS - world.time().nowMs());

        String status = world.client().get(PAYOUT).path("status").asString();
        Violation.unless(status.equals("paid"), "the payout is still %s", status);
        long paid = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.PAYOUT)
                .count();
        Violation.unless(paid == 1, "the gateway paid %s times", paid);
    }
}

package pay.tessaly.simulation.payments;

import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A capture meets a stored error at a gateway that allows one capture and lists none, and its leader is restarted during the proof.
 * That must neither start again nor end early.
 */
public final class HandedProofs implements Scenario {
    private static final String HOLD = "/v1/checkouts/hold";
    private static final Weather CALM = Weather.parse("{\"lose_callback\": 1}");

    /** The proof takes 34 s, and each of the two hand-overs may add 4 s for a canary. */
    private static final long DONE_WITHIN_MS = 45_000;

    private static final long MARGIN_MS = 30_000;

    private final World world;

    public HandedProofs(World world) {
        this.world = world;
        world.sendOperatorAway();
    }

    /** Before the founding. */
    public static void listNoCaptures(World world) {
        world.declare(new GatewayProfile(30_000, 2000, false, true));
        world.gateway().allowOneCapture();
    }

    /** From now on. The feed shows an operation that has succeeded, so no double payment would tell that a proof was cut short. */
    private static void expectTheMargin(World world) {
        long soonestMs = world.time().nowMs() + MARGIN_MS;
        world.gateway().onCall((caller, request) -> {
            String key = request.headers().get("idempotency-key");
            if (key != null && key.endsWith(":2") && world.time().nowMs() < soonestMs) {
                world.time().fail(caller + " took the key " + key + " within the margin of a lagging search", null);
            }
        });
    }

    /**
     * Makes a sale and a hold, and captures the hold behind a search that lags 30 s. Returns whether its stored error hides an operation.
     *
     * @param others further requests, which meet the same error
     */
    static boolean captureWithStoredError(World world, Runnable others) {
        world.gateway().setWeather(CALM);
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "%s", "legs": [{"seller": "a", "amount": 1000}]}""";
        world.client().await("PUT", "/v1/checkouts/sale?wait=5", order.formatted("automatic"));
        world.client().await("PUT", HOLD + "?wait=5&until=authorized", order.formatted("manual"));
        // A sale that the search still misses would hold the proof back by itself.
        world.time().passMs(30_000);
        world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": 30000}");
        boolean hides = world.time().chance(0.5);
        String error = hides ? "error_500_after" : "error_500_before";
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1, \"" + error + "\": 1}"));
        expectTheMargin(world);
        world.client().await("POST", HOLD + "/capture", "");
        others.run();
        world.time().passMs(100);
        world.gateway().setWeather(CALM);
        return hides;
    }

    static void expectOneCapture(World world) {
        String status = world.client().get(HOLD).path("status").asString();
        Violation.unless(status.equals("completed"), "the checkout is still %s", status);
        long captures = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE && "hold".equals(each.checkout()))
                .count();
        Violation.unless(captures == 1, "the gateway has %s captures", captures);
    }

    @Override
    public void inspect() {
        captureWithStoredError(world, () -> {});
        long doneMs = world.time().nowMs() - 100 + DONE_WITHIN_MS;

        world.time().passMs(world.time().between(1000, 25_000));
        Restarts.ofLeader(world, ShardKinds.CHECKOUT, "hold");
        world.time().passMs(doneMs - world.time().nowMs());

        expectOneCapture(world);
    }
}

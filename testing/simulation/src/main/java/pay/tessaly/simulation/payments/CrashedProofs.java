package pay.tessaly.simulation.payments;

import java.util.List;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A payout and a refund meet stored errors behind a search that lags 30 s, and all nodes lose power during the proofs. Those
 * must neither start again nor end early.
 */
public final class CrashedProofs implements Scenario {
    private static final String PAYOUT = "/v1/sellers/a/payouts/p";
    private static final String REFUND = "/v1/checkouts/sale/refunds/r";
    private static final Weather CALM = Weather.parse("{\"lose_callback\": 1}");

    /** The proof takes 34 s, and 4 s more allow for the clocks. Started again, it would end after 45 s at the soonest. */
    private static final long DONE_WITHIN_MS = 42_000;

    private final World world;
    private final Timeline time;

    public CrashedProofs(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        world.gateway().setWeather(CALM);
        world.client().await("PUT", "/v1/checkouts/sale?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1000}]}""");
        // A sale that the search still misses would hold the proof back by itself.
        world.time().passMs(30_000);
        world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": 30000}");
        String error = time.any(List.of("error_500_before", "error_500_after"));
        world.gateway().setWeather(Weather.parse("{\"lose_callback\": 1, \"" + error + "\": 1}"));
        HandedProofs.expectTheMargin(world);
        world.client().await("PUT", PAYOUT, "{\"currency\": \"USD\", \"amount\": 100}");
        world.client().await("PUT", REFUND, "{\"seller\": \"a\", \"amount\": 100}");
        long startMs = time.nowMs();
        time.passMs(100);
        world.gateway().setWeather(CALM);

        time.passMs(time.between(1000, 10_000));
        world.machines().forEach(Machine::cutPower);
        time.passMs(10_000);
        world.machines().forEach(Machine::start);
        time.passMs(startMs + DONE_WITHIN_MS - time.nowMs());

        expectOnce(PAYOUT, "paid", OperationType.PAYOUT);
        expectOnce(REFUND, "succeeded", OperationType.REFUND);
    }

    private void expectOnce(String path, String done, OperationType type) {
        String status = world.client().get(path).path("status").asString();
        Violation.unless(status.equals(done), "%s is still %s", path, status);
        long made = world.gateway().operations().stream()
                .filter(each -> each.type() == type)
                .count();
        Violation.unless(made == 1, "the gateway made %s operations for %s", made, path);
    }
}

package pay.tessaly.simulation.payments;

import java.util.List;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A capture, a payout and a refund meet stored errors behind a search that lags 30 s, and all nodes lose power. The capture's
 * proof must neither start again nor end early. The other two end only if their operations show, and otherwise await an operator.
 */
public final class CrashedProofs implements Scenario {
    private static final String PAYOUT = "/v1/sellers/a/payouts/p";
    private static final String REFUND = "/v1/checkouts/sale/refunds/r";

    /** The proof takes 34 s, and 4 s more allow for the clocks. Started again, it would end after 45 s at the soonest. */
    private static final long DONE_WITHIN_MS = 42_000;

    private final World world;
    private final Timeline time;

    public CrashedProofs(World world) {
        this.world = world;
        time = world.time();
        world.sendOperatorAway();
    }

    @Override
    public void inspect() {
        boolean hides = HandedProofs.captureWithStoredError(world, () -> {
            world.client().await("PUT", PAYOUT, "{\"currency\": \"USD\", \"amount\": 100}");
            world.client().await("PUT", REFUND, "{\"seller\": \"a\", \"amount\": 100}");
        });
        long startMs = time.nowMs() - 100;

        time.passMs(time.between(1000, 10_000));
        world.machines().forEach(Machine::cutPower);
        time.passMs(10_000);
        world.machines().forEach(Machine::start);
        time.passMs(startMs + DONE_WITHIN_MS - time.nowMs());

        HandedProofs.expectOneCapture(world);
        if (hides) {
            expect(PAYOUT, "paid", OperationType.PAYOUT, 1);
            expect(REFUND, "succeeded", OperationType.REFUND, 1);
        } else {
            time.passMs(60_000);
            expect(PAYOUT, "pending", OperationType.PAYOUT, 0);
            expect(REFUND, "pending", OperationType.REFUND, 0);
            List<String> causes = world.client().get("/v1/stuck-transfers").findValuesAsString("cause");
            Violation.unless(causes.equals(List.of("needs_operator", "needs_operator")), "they wait for %s", causes);
        }
    }

    private void expect(String path, String wanted, OperationType type, int operations) {
        String status = world.client().get(path).path("status").asString();
        Violation.unless(status.equals(wanted), "%s is %s", path, status);
        long made = world.gateway().operations().stream()
                .filter(each -> each.type() == type)
                .count();
        Violation.unless(made == operations, "the gateway made %s operations for %s", made, path);
    }
}

package pay.tessaly.simulation.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Reconciliation vouches for late failures only while the cluster's profile promises their rows. */
class LateFailureCoverTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @Test
    void anAdapterWithoutAProfilePromisesNone() {
        world.found();

        assertThat(coversLateFailures()).isFalse();
    }

    @Test
    void oneNodeWhoseProfileLacksThePromiseWithdrawsIt() {
        world.declare(GatewayProfile.STANDARD.with(Set.of(GatewayProfile.Feature.FAILURE_ROWS)));
        world.found();
        assertThat(coversLateFailures()).isTrue();

        Machine weaker = world.anyMachine();
        weaker.kill();
        weaker.declare(GatewayProfile.STANDARD);
        weaker.start();

        assertThat(coversLateFailures()).isFalse();
    }

    private boolean coversLateFailures() {
        time.passMs(10_000);
        return world.client()
                .get("/v1/reconciliation")
                .get("covers_late_failures")
                .asBoolean();
    }
}

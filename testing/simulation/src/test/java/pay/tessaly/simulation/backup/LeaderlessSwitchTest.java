package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.store.Enabling;

class LeaderlessSwitchTest extends ArchivedShop {
    @Test
    void theSwitchWaitsForNoShardThatLacksALeader() {
        Enabling.atOnce(world);
        sell(1);
        store.cutOff(_ -> true);
        leaveLeaderless(1);
        time.passMs(10_000);
        assertThat(world.machines()).noneMatch(machine -> machine.leads(1));

        trail("open");

        world.wires().censorWith((_, _, packet) -> packet);
        time.passMs(10_000);
        sell(1);
    }
}

package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** All clocks are two days ahead at a start, beside an adapter that sends no {@code Date}. */
class UndatedStopTest {
    private static final long DAY_MS = 86_400_000;

    /** No HTTP date is before 1601, so such a one counts as none. */
    private static final long UNREADABLE_DATE_MS = -200_000 * DAY_MS;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));

    @ParameterizedTest
    @ValueSource(strings = {"", "n0", "n1", "n2"})
    void nothingExpiresOrIsReleasedUntilAnOperatorAgrees(String wiped) {
        world.found();
        String nextWeek = Instant.ofEpochMilli(Timeline.EPOCH_MS + 7 * DAY_MS).toString();
        world.client()
                .await(
                        "PUT",
                        "/v1/checkouts/sale?wait=9",
                        Probe.CHECKOUT.replace("100}", "100, \"payable_at\": \"" + nextWeek + "\"}"));
        world.client().await("PUT", "/v1/checkouts/hold?wait=9&until=authorized", RolledBackTest.HOLD);
        world.gateway().setDateErrorMs(6 * DAY_MS);
        world.machines().forEach(machine -> machine.setWallErrorMs(6 * DAY_MS));
        time.passMs(90_000);
        world.gateway().setDateErrorMs(UNREADABLE_DATE_MS);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(machine -> machine.setWallErrorMs(8 * DAY_MS));
        world.machines().stream().filter(each -> each.name().equals(wiped)).forEach(Machine::wipe);

        for (int start = 0; start < 2; start++) {
            world.machines().forEach(Machine::kill);
            world.machines().forEach(Machine::start);
            time.passMs(90_000);
            assertThat(state()).isEqualTo("authorized 0");
        }

        Instant now = Instant.ofEpochMilli(Timeline.EPOCH_MS + time.nowMs() + 8 * DAY_MS);
        world.client().await("PUT", "/v1/cluster/time", "{\"now\":\"" + now + "\"}");
        time.passMs(10_000);
        assertThat(state()).isEqualTo("compensated 100");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatRestartsDaysLaterRejoinsUnlessTheClocksHaveJumpedAgain(boolean haveJumped) {
        world.found();
        time.passMs(10_000);
        world.gateway().setDateErrorMs(UNREADABLE_DATE_MS);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(machine -> machine.setWallErrorMs(4 * DAY_MS - 120_000));
        world.machines().forEach(Machine::start);
        time.passMs(180_000);
        assertThat(world.isReady()).isTrue();

        Machine one = world.machine("n0");
        one.kill();
        if (haveJumped) {
            world.machines().forEach(machine -> machine.setWallErrorMs(400 * DAY_MS));
        }
        one.start();
        time.passMs(30_000);

        assertThat(one.node().whyNotReady().isEmpty()).isEqualTo(!haveJumped);
    }

    private String state() {
        return world.client().get("/v1/checkouts/hold").path("status").asString()
                + ' '
                + world.client()
                        .get("/v1/accounts/seller:probe:payable?currency=GBP")
                        .path("balance")
                        .asLong();
    }
}

package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class UnwitnessedTimeTest {
    private static final long AHEAD_MS = 2 * 86_400_000L;

    /** No HTTP date is before 1601, so such a one counts as none. */
    private static final long UNREADABLE_DATE_MS = -100_000 * AHEAD_MS;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void clocksThatAllStartTwoDaysAheadLeadNoShardUntilAnOperatorAgrees(
            boolean isOneFolderEmpty, boolean isAnswerUndated) {
        world.found();
        time.passMs(3000);
        world.machines().forEach(Machine::kill);
        if (isOneFolderEmpty) {
            world.machine("n2").wipe();
        }
        if (isAnswerUndated) {
            world.gateway().setDateErrorMs(UNREADABLE_DATE_MS);
        } else {
            world.gateway().intercept(_ -> Response.NO_ANSWER);
        }
        world.machines().forEach(machine -> machine.setWallErrorMs(AHEAD_MS));
        world.machines().forEach(Machine::start);

        assertThat(time.passUntil(this::isLed, 90_000)).isFalse();
        assertThat(world.machine("n0").node().whyNotReady()).contains("confirm-time");

        Instant now = Instant.ofEpochMilli(Timeline.EPOCH_MS + time.nowMs() + AHEAD_MS);
        world.client().await("PUT", "/v1/cluster/time", "{\"now\":\"" + now + "\"}");
        assertThat(time.passUntil(this::isLed, 5000)).isTrue();
    }

    /** The setting outlives the start, and clocks that fall back to it would find their witness there. */
    @Test
    void aTimeThatWasConfirmedBeforeTheStartIsNoWitness() {
        world.found();
        world.client().await("PUT", "/v1/cluster/time", "{\"now\":\"" + Instant.ofEpochMilli(trueMs()) + "\"}");
        long confirmedAtMs = time.nowMs();
        time.passMs(3000);
        world.machines().forEach(Machine::kill);
        time.passMs(900_000);
        long ageMs = time.nowMs() - confirmedAtMs;
        world.machines().forEach(Machine::start);
        assertThat(time.passUntil(this::isLed, 15_000)).isTrue();

        world.machines().forEach(machine -> machine.setWallErrorMs(-ageMs));
        time.passMs(2 * ClusterClock.LASTING_MS);
        assertThat(world.machines())
                .allSatisfy(machine -> assertThat(
                                machine.node().reactors().getFirst().loop().wallMs())
                        .isCloseTo(trueMs(), within(5000L)));
    }

    private long trueMs() {
        return Timeline.EPOCH_MS + time.nowMs();
    }

    /** The stop was real, and one of the gateway's calls says so, slowly. */
    @ParameterizedTest
    @ValueSource(strings = {"/v1/settlements", "/v1/profile"})
    void aSlowGatewayIsAWitnessToo(String answered) {
        world.found();
        time.passMs(3000);
        world.machines().forEach(Machine::kill);
        time.passMs(600_000);
        world.gateway().delayIntercepted(2500);
        world.gateway()
                .intercept(request -> request.target().startsWith(answered)
                        ? new Response(
                                503,
                                Headers.of("date", HttpDates.format(Timeline.EPOCH_MS + time.nowMs())),
                                Response.NO_ANSWER.body())
                        : Response.NO_ANSWER);
        world.machines().forEach(Machine::start);

        assertThat(time.passUntil(this::isLed, 15_000)).isTrue();
    }

    /** Machines with no battery, whose clocks go on from where they stopped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clocksThatStoodStillDuringTheStopLeadNoShardUntilTheyAreSet(boolean isGatewayWrongToo) {
        long gatewaysErrorMs = isGatewayWrongToo ? AHEAD_MS : 0;
        world.watchGateway();
        world.found();
        world.gateway().setDateErrorMs(gatewaysErrorMs);
        time.passMs(12_000);
        world.machines().forEach(Machine::kill);
        time.passMs(3_600_000);
        world.machines().forEach(machine -> machine.setWallErrorMs(-3_600_000));
        world.machines().forEach(Machine::start);

        assertThat(time.passUntil(this::isLed, 30_000)).isFalse();
        assertThat(world.machine("n0").node().whyNotReady()).contains("fallen behind");

        world.machines().forEach(machine -> machine.setWallErrorMs(0));
        assertThat(time.passUntil(this::isLed, 15_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShortStopNeedsNoOperatorBesideAGatewayThatIsAheadOrSilent(boolean isSilent) {
        world.watchGateway();
        world.found();
        world.gateway().setDateErrorMs(AHEAD_MS);
        time.passMs(12_000);
        world.machines().forEach(Machine::kill);
        if (isSilent) {
            world.gateway().intercept(_ -> Response.NO_ANSWER);
        }
        world.machines().forEach(Machine::start);

        assertThat(time.passUntil(this::isLed, 6000)).isTrue();
    }

    private boolean isLed() {
        return world.machines().stream().anyMatch(machine -> machine.leads(1));
    }
}

package pay.tessaly.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.health.ClusterClock.Poll;
import pay.tessaly.cluster.health.ClusterClock.Reading;
import pay.tessaly.cluster.host.VirtualLoop;

class ClusterClockTest {
    private static final long DAY_MS = 86_400_000;
    private static final long MINUTES_MS = 240_000;
    private static final long MONTH_MS = 30 * DAY_MS;

    private final VirtualLoop system = new VirtualLoop();
    private final NodeHealth health = new NodeHealth();
    private ClusterClock clock = start(OptionalLong.of(system.nowMs()));

    private ClusterClock start(OptionalLong lastRunMs) {
        return new ClusterClock(system, health, new TimeWitnesses(system, lastRunMs, OptionalLong.empty()));
    }

    private static Reading starting(long errorMs) {
        return new Reading(errorMs, OptionalLong.empty(), false);
    }

    private static Reading running(long errorMs) {
        return new Reading(errorMs, OptionalLong.of(0), false);
    }

    /** In a cluster so small that every peer is asked. */
    private long errorAfter(int asked, Reading... peers) {
        return errorAfter(new Poll(List.of(peers), asked, asked - peers.length, 1 + asked));
    }

    private long errorAfter(Poll poll) {
        clock.compare(poll);
        return clock.on(system).wallMs() - system.nowMs();
    }

    private boolean fails() {
        return health.report().fails(ClusterClock.CHECK);
    }

    @Test
    void aJumpOnOneNodeIsNeverSeen() {
        errorAfter(2, running(0), running(0));
        system.setWallErrorMs(MONTH_MS);
        assertThat(clock.on(system).wallMs()).isEqualTo(system.nowMs());
        assertThat(errorAfter(2, running(0), running(0))).isZero();
        assertThat(errorAfter(2, running(0))).as("with one peer").isZero();
        assertThat(errorAfter(2)).as("with none").isZero();
        assertThat(errorAfter(2, running(0), running(2 * MONTH_MS)))
                .as("with no majority")
                .isZero();
        assertThat(fails()).isTrue();

        system.setWallErrorMs(100);
        assertThat(errorAfter(2, running(0), running(0))).isEqualTo(100);
        assertThat(fails()).isFalse();
    }

    @Test
    void aStepOfMostClocksIsFollowedOnceItHasLasted() {
        errorAfter(2, running(0), running(0));
        assertThat(errorAfter(2, running(-60_000), running(0))).isZero();
        assertThat(errorAfter(2, running(-60_000), running(-60_000))).isZero();
        system.pass(ClusterClock.LASTING_MS - 1);
        assertThat(errorAfter(2, running(-60_000), running(-60_000))).isZero();
        system.pass(1);
        assertThat(errorAfter(2, running(-60_000), running(-60_000))).isEqualTo(-60_000);
        assertThat(fails()).isTrue();
    }

    @Test
    void shortJumpsDoNotAddUp() {
        for (int jump = 0; jump < 3; jump++) {
            errorAfter(2, running(0), running(0));
            errorAfter(2, running(MONTH_MS), running(MONTH_MS));
            system.pass(ClusterClock.LASTING_MS - 1);
            assertThat(errorAfter(2, running(MONTH_MS), running(MONTH_MS))).isZero();
        }
    }

    @Test
    void aLongJumpOfMostClocksIsNeverSeen() {
        errorAfter(2, running(0), running(0));
        errorAfter(2, running(MONTH_MS), running(MONTH_MS));
        system.pass(2 * ClusterClock.LASTING_MS);
        assertThat(errorAfter(2, running(MONTH_MS), running(MONTH_MS))).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLargeStepIsFollowedOnceAWitnessAgrees(boolean isOperator) {
        LongConsumer witness = isOperator ? clock.witnesses()::hearOperator : clock.witnesses()::hearService;
        errorAfter(2, running(0), running(0));
        errorAfter(2, running(MONTH_MS), running(MONTH_MS));
        system.pass(ClusterClock.LASTING_MS);
        witness.accept(system.nowMs());
        assertThat(errorAfter(2, running(MONTH_MS), running(MONTH_MS))).isZero();
        witness.accept(system.nowMs() + MONTH_MS - 60_000);
        assertThat(errorAfter(2, running(MONTH_MS), running(MONTH_MS))).isEqualTo(MONTH_MS);
    }

    @Test
    void whatCameBeforeAnUnfollowedStepMayBeThatMuchOlder() {
        errorAfter(2, running(0), running(0));
        long beforeMs = system.nowMs();
        errorAfter(2, running(MONTH_MS), running(MONTH_MS));
        system.pass(10_000);
        assertThat(clock.on(system).mostMsSince(beforeMs)).isEqualTo(MONTH_MS + 10_000);
        assertThat(clock.on(system).mostMsSince(beforeMs + 9000)).isEqualTo(1000);
    }

    /** All in days after the node's last run. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # the clocks, the service, the time that is taken
            30,  1,   1
            -30, 1,   1
            1,   1,   1
            1,   30,  1
            0,   30,  0
            """)
    void aColdStartHoldsTheClocksAgainstItsLastRun(long clocksDays, long serviceDays, long takenDays) {
        startAfterARun(clocksDays * DAY_MS);
        clock.witnesses().hearService(system.nowMs() + serviceDays * DAY_MS);
        assertThat(errorAfter(2, starting(clocksDays * DAY_MS), starting(clocksDays * DAY_MS)))
                .isEqualTo(takenDays * DAY_MS);
        assertThat(clock.isConfirmed()).isTrue();
    }

    /** With four peers to ask, those that start are a minority. */
    @ParameterizedTest
    @CsvSource({"2, 1", "2, 5", "2, 30", "2, -1", "4, 1", "4, 30"})
    void aStartFarFromTheLastRunWaitsForAWitness(int asked, long days) {
        startAfterARun(days * DAY_MS);
        Reading[] peers =
                Collections.nCopies(4 / asked, starting(days * DAY_MS)).toArray(Reading[]::new);
        errorAfter(asked, peers);
        system.pass(2 * ClusterClock.MAX_UNDECIDED_MS);
        errorAfter(asked, peers);
        assertThat(clock.isChecked()).isFalse();
        assertThat(clock.wantsWitness()).isTrue();
        assertThat(fails()).isTrue();

        clock.witnesses().hearOperator(system.nowMs() + days * DAY_MS);
        assertThat(errorAfter(asked, peers)).isEqualTo(days * DAY_MS);
        assertThat(clock.isChecked()).isTrue();
        assertThat(clock.isConfirmed()).isEqualTo(asked == 2);
        assertThat(fails()).isFalse();
    }

    @Test
    void aServiceThatIsBehindTheLastRunIsNoWitness() {
        startAfterARun(DAY_MS);
        clock.witnesses().hearService(system.nowMs() - MONTH_MS);

        assertThat(errorAfter(2, starting(DAY_MS), starting(DAY_MS))).isEqualTo(DAY_MS);
        assertThat(clock.isChecked()).isFalse();
    }

    @Test
    void aFirstStartWaitsForTheServiceAndWhileTheClocksAreAheadOfIt() {
        system.setWallErrorMs(DAY_MS);
        clock = start(OptionalLong.empty());
        errorAfter(2, starting(DAY_MS), starting(DAY_MS));
        system.pass(2 * ClusterClock.MAX_UNDECIDED_MS);
        errorAfter(2, starting(DAY_MS), starting(DAY_MS));
        assertThat(clock.isChecked()).isFalse();
        assertThat(clock.wantsWitness()).isTrue();

        clock.witnesses().hearService(system.nowMs());
        errorAfter(2, starting(DAY_MS), starting(DAY_MS));
        assertThat(clock.isChecked()).isFalse();

        system.setWallErrorMs(0);
        assertThat(errorAfter(2, starting(0), starting(0))).isZero();
        assertThat(clock.isConfirmed()).isTrue();
    }

    @Test
    void nodesWhoseClocksAllDifferWaitForTheServiceBeforeTheyGuess() {
        startAfterARun(2 * DAY_MS);
        errorAfter(2, starting(3 * DAY_MS), starting(4 * DAY_MS));
        assertThat(clock.isChecked()).isFalse();
        clock.witnesses().hearService(system.nowMs());
        assertThat(errorAfter(2, starting(3 * DAY_MS), starting(4 * DAY_MS))).isZero();
    }

    private void startAfterARun(long laterMs) {
        system.setWallErrorMs(laterMs);
        clock = start(OptionalLong.of(system.nowMs()));
    }

    @Test
    void silentMembersCountAgainstAStep() {
        errorAfter(4, running(0), running(0), running(0), running(0));
        system.setWallErrorMs(MONTH_MS);
        errorAfter(4, running(MONTH_MS), running(0));
        system.pass(2 * ClusterClock.LASTING_MS);
        assertThat(errorAfter(4, running(MONTH_MS), running(0))).isZero();
    }

    @Test
    void aMinorityCannotCreepAway() {
        errorAfter(4, running(0), running(0), running(0), running(0));
        for (long errorMs = 1000; errorMs < 10_000; errorMs += 1000) {
            system.setWallErrorMs(errorMs);
            assertThat(errorAfter(4, running(errorMs))).isZero();
        }
    }

    @Test
    void mostOfASampleIsNotMostOfTheCluster() {
        errorAfter(2, running(0), running(0));
        system.setWallErrorMs(MONTH_MS);
        Reading wrong = running(MONTH_MS);
        Poll sample = new Poll(List.of(wrong, wrong, wrong, running(0), running(0), running(0)), 6, 0, 9);
        errorAfter(sample);
        system.pass(2 * ClusterClock.LASTING_MS);
        assertThat(errorAfter(sample)).isZero();
        assertThat(clock.isInDoubt()).isTrue();
    }

    @Test
    void aMachineThatWasSuspendedCatchesUpAtOnce() {
        errorAfter(2, running(0), running(0));
        Reading later = new Reading(MONTH_MS, OptionalLong.of(MONTH_MS), false);
        assertThat(errorAfter(2, later, later)).isEqualTo(MONTH_MS);

        system.setWallErrorMs(2 * MONTH_MS);
        assertThat(errorAfter(2, new Reading(2 * MONTH_MS, OptionalLong.of(2 * MONTH_MS), false)))
                .as("beside a dead node")
                .isEqualTo(2 * MONTH_MS);
    }

    @Test
    void aRunningPeerOutweighsMostClocksThatStart() {
        system.setWallErrorMs(MONTH_MS);
        errorAfter(2, starting(MONTH_MS));
        assertThat(clock.isChecked()).isFalse();
        assertThat(errorAfter(2, starting(MONTH_MS), running(0))).isZero();
    }

    /** The error is too small for its last run to show. */
    @Test
    void aMinorityThatStartsAloneWaitsAndThenGuessesNoLaterThanTheService() {
        startAfterARun(MINUTES_MS);
        errorAfter(4, starting(MINUTES_MS));
        system.pass(ClusterClock.MAX_UNDECIDED_MS - 1);
        errorAfter(4, starting(MINUTES_MS));
        assertThat(clock.isChecked()).isFalse();
        system.pass(1);
        errorAfter(4, starting(MINUTES_MS));
        assertThat(clock.isChecked()).as("with no witness").isFalse();
        assertThat(clock.wantsWitness()).isTrue();

        clock.witnesses().hearService(system.nowMs());
        assertThat(errorAfter(4, starting(MINUTES_MS))).isZero();
        assertThat(clock.isChecked()).isTrue();
        assertThat(clock.isConfirmed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MINUTES_MS})
    void aSampleThatAgreesSettlesALargeClustersTimeOnlyWithTheService(long errorMs) {
        startAfterARun(errorMs);
        Poll sample = new Poll(Collections.nCopies(6, starting(errorMs)), 6, 0, 15);
        errorAfter(sample);
        assertThat(clock.isChecked()).isFalse();
        assertThat(clock.wantsWitness()).isTrue();

        clock.witnesses().hearService(system.nowMs());
        errorAfter(sample);
        assertThat(clock.isChecked()).isEqualTo(errorMs == 0);
    }

    @Test
    void aPeerThatGuessesShortensTheWaitAndVouchesForNothing() {
        Reading guessing = new Reading(MONTH_MS, OptionalLong.empty(), true);
        clock.witnesses().hearService(system.nowMs());
        errorAfter(4, guessing);
        system.pass(3000);
        errorAfter(4, guessing);
        assertThat(clock.isChecked()).isFalse();

        system.pass(1000);
        assertThat(errorAfter(4, guessing)).isZero();
        assertThat(clock.isChecked()).isTrue();
        assertThat(clock.isConfirmed()).isFalse();
    }

    @Test
    void aNodeThatStartsWithAWrongClockTakesARunningPeersTime() {
        system.setWallErrorMs(-MONTH_MS);
        errorAfter(6);
        errorAfter(6, starting(-MONTH_MS));
        assertThat(clock.isChecked())
                .as("on the word of a neighbour with the same fault")
                .isFalse();
        assertThat(errorAfter(6, starting(-MONTH_MS), running(-MONTH_MS))).isZero();
        assertThat(clock.isChecked()).isTrue();
    }

    @Test
    void twoThatStartAloneAndDisagreeTakeTheEarlierTime() {
        system.setWallErrorMs(MONTH_MS);
        clock.witnesses().hearService(system.nowMs());
        errorAfter(2, starting(0));
        assertThat(clock.isChecked()).isFalse();
        system.pass(ClusterClock.MAX_UNDECIDED_MS);
        assertThat(errorAfter(2, starting(0))).isZero();
        assertThat(clock.isChecked()).isTrue();
    }
}

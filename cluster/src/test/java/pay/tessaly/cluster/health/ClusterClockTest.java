package pay.tessaly.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.health.ClusterClock.Reading;
import pay.tessaly.cluster.host.VirtualLoop;

class ClusterClockTest {
    private static final long MONTH_MS = 30L * 86_400_000;

    private final VirtualLoop system = new VirtualLoop();
    private final NodeHealth health = new NodeHealth();
    private final ClusterClock clock = new ClusterClock(system, health);

    private static Reading starting(long errorMs) {
        return new Reading(errorMs, OptionalLong.empty());
    }

    private static Reading running(long errorMs) {
        return new Reading(errorMs, OptionalLong.of(0));
    }

    private long errorAfter(int asked, Reading... peers) {
        clock.compare(List.of(peers), asked);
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
    void aStepOfMostClocksIsFollowed() {
        errorAfter(2, running(0), running(0));
        assertThat(errorAfter(2, running(-60_000), running(0))).isZero();
        assertThat(errorAfter(2, running(-60_000), running(-60_000))).isEqualTo(-60_000);
        assertThat(fails()).isTrue();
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
        errorAfter(2, starting(0));
        assertThat(clock.isChecked()).isFalse();
        system.pass(ClusterClock.MAX_UNDECIDED_MS);
        assertThat(errorAfter(2, starting(0))).isZero();
        assertThat(clock.isChecked()).isTrue();
    }
}

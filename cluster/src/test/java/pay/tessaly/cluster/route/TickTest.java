package pay.tessaly.cluster.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.VirtualLoop;

class TickTest {
    private final VirtualLoop loop = new VirtualLoop();
    private final Tick tick = new Tick(loop);
    private final List<Long> waitsMs = new ArrayList<>();
    private final List<Long> timesOfDayMs = new ArrayList<>();

    /** Each millisecond, gives it a task and sends so many messages. */
    private void work(int messagesPerMs, int durationMs) {
        for (int ms = 0; ms < durationMs; ms++) {
            for (int message = 0; message < messagesPerMs; message++) {
                tick.countMessage();
            }
            long askedMs = loop.nowMs();
            tick.withRounds(() -> {
                waitsMs.add(loop.nowMs() - askedMs);
                timesOfDayMs.add(loop.wallMs());
            });
            loop.pass(1);
        }
    }

    @Test
    void aQuietReactorNeverWaits() {
        work(2, 5000);
        assertThat(waitsMs).hasSize(5000).containsOnly(0L);
        assertThat(loop.holdsHttp()).isFalse();
    }

    @Test
    void aBusyReactorRunsItsTasksTogetherByTheTimeOfDay() {
        loop.setWallErrorMs(1);
        work(20, 3000);
        assertThat(loop.holdsHttp()).isTrue();
        assertThat(timesOfDayMs.subList(1000, 2900)).allMatch(ms -> ms % Tick.PERIOD_MS == 0);
        assertThat(waitsMs).allMatch(ms -> ms <= Tick.PERIOD_MS);
    }

    @Test
    void aFrontReactorTicksAMillisecondBeforeTheRounds() {
        tick.runAhead();
        work(20, 3000);
        assertThat(timesOfDayMs.subList(1000, 2900)).allMatch(ms -> (ms + 1) % Tick.PERIOD_MS == 0);
    }

    @Test
    void aStepOfTheClockDelaysNoTick() {
        work(20, 2000);
        loop.setWallErrorMs(-3_600_001);
        work(20, 100);
        assertThat(waitsMs).hasSizeGreaterThan(2090).allMatch(ms -> ms <= Tick.PERIOD_MS);
    }

    @Test
    void nothingWaitsOnAReactorThatHasFallenBehind() {
        work(20, 2100);
        loop.stall(3 * Tick.PERIOD_MS);
        work(20, 3);
        assertThat(loop.holdsHttp()).isFalse();
        assertThat(waitsMs).hasSize(2103).endsWith(0L, 0L, 0L);
        work(20, 3);
        assertThat(loop.holdsHttp()).isTrue();
    }

    @Test
    void ticksEndWithTheLoadAndLeaveNothingWaiting() {
        work(20, 2000);
        work(0, 5000);
        assertThat(tick.isGathering()).isFalse();
        assertThat(loop.holdsHttp()).isFalse();
        assertThat(waitsMs).hasSize(7000).endsWith(0L, 0L, 0L, 0L);
    }
}

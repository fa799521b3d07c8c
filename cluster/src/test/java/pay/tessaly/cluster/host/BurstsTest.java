package pay.tessaly.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurstsTest {
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private long nowUs;
    private final Bursts bursts = new Bursts((_, task) -> timers.add(task), () -> nowUs);
    private final List<Integer> seen = new ArrayList<>();

    @Test
    void spreadsABurstOverTurnsInOrder() {
        int count = 2 * Bursts.MOST_A_TURN + 1;
        offer(count);
        assertThat(seen).hasSize(Bursts.MOST_A_TURN);

        timers.remove().run();
        assertThat(seen).hasSize(2 * Bursts.MOST_A_TURN);

        timers.remove().run();
        assertThat(seen).hasSize(count).isSorted();
        assertThat(timers).isEmpty();
    }

    @Test
    void delaysNothingInASteadyFlow() {
        for (int turn = 1; turn <= 20; turn++) {
            offer(1000);
            assertThat(seen).hasSize(1000 * turn);
            while (!timers.isEmpty()) {
                timers.remove().run();
            }
        }
    }

    @Test
    void keepsUpWithASteadyFlowThroughLongTurns() {
        int aTurn = 2 * Bursts.MOST_A_TURN;
        for (int turn = 1; turn <= 20; turn++) {
            IntStream.range(0, aTurn)
                    .forEach(number -> bursts.execute(() -> {
                        seen.add(number);
                        nowUs += 5;
                    }));
            nowUs += 60_000;
            timers.remove().run();
            assertThat(seen.size()).isGreaterThanOrEqualTo(aTurn * (turn - 1));
        }
    }

    private void offer(int count) {
        IntStream.range(0, count).forEach(number -> bursts.execute(() -> seen.add(number)));
    }
}

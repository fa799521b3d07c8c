package pay.tessaly.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlicesTest {
    private static final int END = -1;

    private final VirtualLoop loop = new VirtualLoop();
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private final Slices slices = new Slices(loop, (_, task) -> timers.add(task));
    private final List<Integer> seen = new ArrayList<>();

    @Test
    void doesASmallJobAtOnce() {
        slices.forEach(List.of(1, 2).iterator(), seen::add, () -> seen.add(END));

        assertThat(seen).containsExactly(1, 2, END);
        assertThat(timers).isEmpty();
    }

    @Test
    void doesALargeJobInOrderOverSeveralTurns() {
        int count = 2 * Slices.MOST_STEPS + 1;
        slices.forEach(IntStream.range(0, count).iterator(), seen::add, () -> seen.add(END));
        assertThat(seen).hasSize(Slices.MOST_STEPS);

        timers.remove().run();
        assertThat(seen).hasSize(2 * Slices.MOST_STEPS);

        timers.remove().run();
        assertThat(seen.removeLast()).isEqualTo(END);
        assertThat(seen).hasSize(count).isSorted();
        assertThat(timers).isEmpty();
    }

    @Test
    void endsASliceEarlyIfItsStepsAreSlow() {
        slices.forEach(List.of(1, 2).iterator(), (Integer item) -> {
            seen.add(item);
            loop.stall(10);
        });
        assertThat(seen).containsExactly(1);

        timers.remove().run();
        assertThat(seen).containsExactly(1, 2);
    }
}

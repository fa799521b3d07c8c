package pay.tessaly.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A hundred items take a millisecond. */
class SlicedQueueTest {
    private final VirtualLoop loop = new VirtualLoop();
    private final SlicedQueue<Integer> queue =
            new SlicedQueue<>(new Slices(loop).keepingUp(), item -> loop.stall(item % 100 / 99));
    private int longestQueue;

    @Test
    void keepsUpWithASteadyFlowThroughLongTurns() {
        feed(50);
        loop.runAll();

        assertThat(longestQueue).isLessThanOrEqualTo(2000);
    }

    private void feed(int turnsLeft) {
        longestQueue = Math.max(longestQueue, queue.size());
        queue.addAll(IntStream.range(0, 2000).boxed().toList());
        loop.stall(60);
        if (turnsLeft > 0) {
            loop.schedule(0, () -> feed(turnsLeft - 1));
        }
    }

    @Test
    void takesOnlyAPartOfABacklogAfterAFreeze() {
        queue.addAll(IntStream.range(0, 50_000).boxed().toList());
        loop.stall(10_000);
        loop.schedule(0, () -> longestQueue = queue.size());
        loop.runAll();

        assertThat(longestQueue).isBetween(46_000, 47_000);
    }
}

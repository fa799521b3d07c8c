package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadPaceTest {
    private static final int TICK_MS = 3;

    private final ReadPace pace = new ReadPace();

    /** @param restEveryMs how often the shard reactor has nothing to do for a moment */
    private List<Integer> readsMs(int restEveryMs) {
        List<Integer> reads = new ArrayList<>(List.of(0));
        for (int ms = TICK_MS; ms <= 60; ms += TICK_MS) {
            pace.onWake(ns(ms - ms % restEveryMs));
            if (pace.isDue(ns(reads.getLast()), ns(ms))) {
                reads.add(ms);
            }
        }
        return reads;
    }

    private static long ns(int ms) {
        return TimeUnit.MILLISECONDS.toNanos(ms);
    }

    @Test
    void shortStretchesOfWorkDelayNoRead() {
        assertThat(readsMs(7)).hasSize(21);
    }

    @Test
    void theWaitGrowsWithTheStretchUpToItsLimit() {
        assertThat(readsMs(1000)).containsExactly(0, 3, 6, 12, 24, 36, 48, 60);
    }

    @Test
    void aRestEndsTheWait() {
        pace.onWake(0);
        assertThat(pace.isDue(ns(99), ns(102))).isFalse();
        pace.onRest();
        assertThat(pace.isDue(ns(99), ns(102))).isTrue();
    }
}

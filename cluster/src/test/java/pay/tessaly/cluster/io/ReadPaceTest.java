package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class ReadPaceTest {
    private static final int TICK_MS = 3;

    private static List<Integer> readsMs(int untilMs, IntPredicate shardTicksAtMs) {
        var pace = new ReadPace(0);
        List<Integer> reads = new ArrayList<>(List.of(0));
        for (int ms = 1; ms <= untilMs; ms++) {
            if (shardTicksAtMs.test(ms)) {
                pace.onShardTick(ns(ms));
            }
            if (ms % TICK_MS == 0 && pace.isDue(ns(reads.getLast()), ns(ms))) {
                reads.add(ms);
            }
        }
        return reads;
    }

    private static long ns(int ms) {
        return TimeUnit.MILLISECONDS.toNanos(ms);
    }

    @Test
    void aShardReactorThatIsOnTimeOrQuietDelaysNoRead() {
        assertThat(readsMs(12, ms -> ms % TICK_MS == 1)).containsExactly(0, 3, 6, 9, 12);
        assertThat(readsMs(12, _ -> false)).containsExactly(0, 3, 6, 9, 12);
    }

    @Test
    void oneThatMissesTicksGetsAReadForEachOfItsOwn() {
        assertThat(readsMs(24, ms -> ms % 7 == 1)).containsExactly(0, 3, 9, 15, 24);
    }

    @Test
    void oneThatStopsTickingDelaysReadsOnlySoFarAndForAWhile() {
        assertThat(readsMs(108, ms -> ms == 1)).containsExactly(0, 3, 15, 27, 39, 51, 63, 75, 87, 99, 102, 105, 108);
    }
}

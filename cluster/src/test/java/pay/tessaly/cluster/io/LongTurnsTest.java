package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongTurnsTest {
    private final LongTurns turns = new LongTurns();
    private final List<String> reports = new ArrayList<>();

    @Test
    void namesTheTaskOfALongTurnOnce() {
        turns.look(reports::add);
        compute(110);
        turns.look(reports::add);
        turns.look(reports::add);

        assertThat(reports).singleElement().asString().contains("LongTurnsTest.namesTheTaskOfALongTurnOnce");
    }

    @Test
    void saysNothingOfShortTurnsThatAddUp() {
        turns.look(reports::add);
        compute(60);
        turns.turnBegins();
        compute(60);
        turns.look(reports::add);

        assertThat(reports).isEmpty();
    }

    private static void compute(long cpuMs) {
        var threads = ManagementFactory.getThreadMXBean();
        long endNs = threads.getCurrentThreadCpuTime() + cpuMs * 1_000_000;
        while (threads.getCurrentThreadCpuTime() < endNs) {
            Thread.onSpinWait();
        }
    }
}

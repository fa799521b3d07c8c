package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node of two CPUs, played by real threads. */
class SchedulingTest {
    private final List<ExecutorService> started = new ArrayList<>();
    private final Map<Integer, String> names = new HashMap<>();
    private final BitSet both = new BitSet();

    @BeforeEach
    void chooseCpus() {
        Scheduling.cpusOf(Scheduling.CALLING_THREAD).stream().limit(2).forEach(both::set);
        assumeTrue(both.cardinality() == 2);
    }

    @AfterEach
    void endThreads() {
        started.forEach(ExecutorService::close);
    }

    private int start(String name) throws Exception {
        started.add(Executors.newSingleThreadExecutor());
        Path self = started.getLast()
                .submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self")))
                .get();
        int id = Integer.parseInt(String.valueOf(self.getFileName()));
        Scheduling.confine(id, both);
        names.put(id, name);
        return id;
    }

    private void spread(int cores) throws Exception {
        start("affinity");
        started.getLast().submit(() -> Scheduling.spread(cores, names)).get();
    }

    private void assertApart(int first, int second) {
        BitSet either = Scheduling.cpusOf(first);
        assertThat(either.cardinality()).isEqualTo(1);
        either.xor(Scheduling.cpusOf(second));
        assertThat(either).isEqualTo(both);
    }

    @Test
    void reactorsAndCollectorsEachGetACpuAndWhatAReactorStartsGetsAll() throws Exception {
        int reactor = start("reactor-1-1");
        int otherReactor = start("reactor-1-2");
        int collector = start("GC Thread#0");
        spread(2);
        int lateCollector = start("GC Thread#1");
        int worker = start("log");
        Scheduling.confine(worker, Scheduling.cpusOf(reactor));

        spread(2);

        assertApart(reactor, otherReactor);
        assertApart(collector, lateCollector);
        assertThat(Scheduling.cpusOf(worker)).isEqualTo(both);
    }

    @Test
    void aReactorStaysFreeUnderAQuotaOrWithACpuToSpare() throws Exception {
        int reactor = start("reactor-1-1");

        spread(1);
        assertThat(Scheduling.cpusOf(reactor)).isEqualTo(both);
        spread(2);
        assertThat(Scheduling.cpusOf(reactor)).isEqualTo(both);
    }
}

package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.CpuTimes;

class ProcStatTest {
    private static final String STAT = """
            cpu  11 22 33 440 55 66 77 88 9 9
            cpu0 1 2 3 40 5 6 7 8 9 9
            cpu1 10 20 30 400 50 60 70 80 0 0
            intr 5 0 0
            """;

    @Test
    void eachRowIsDividedIntoWorkIdlenessAndWhatTheHostTook() {
        var all = new CpuTimes(2_090_000, 4_950_000, 880_000);

        assertThat(ProcStat.sum(STAT.lines(), Set.of("cpu"))).isEqualTo(all);
        assertThat(ProcStat.sum(STAT.lines(), Set.of("cpu0", "cpu1"))).isEqualTo(all);
        assertThat(ProcStat.sum(STAT.lines(), Set.of("cpu0"))).isEqualTo(new CpuTimes(190_000, 450_000, 80_000));
    }

    @Test
    void thisMachineHasWorked() {
        assertThat(ProcStat.ofMachine().busyUs()).isPositive();
    }
}

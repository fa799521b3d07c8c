package pay.tessaly.cluster.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.cluster.host.CpuTimes;

/** The kernel's count of CPU time. All of it is zero if that can't be read. */
public final class ProcStat {
    private static final long TICK_US = 10_000;

    // The columns after a row's name.
    private static final int IDLE = 3;
    private static final int IO_WAIT = 4;
    private static final int STEAL = 7;

    private ProcStat() {}

    public static CpuTimes ofMachine() {
        return read(Set.of("cpu"));
    }

    public static CpuTimes of(BitSet cpus) {
        return read(cpus.stream().mapToObj(cpu -> "cpu" + cpu).collect(Collectors.toSet()));
    }

    private static CpuTimes read(Set<String> names) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            return sum(lines, names);
        } catch (IOException | UncheckedIOException _) {
            return CpuTimes.ZERO;
        }
    }

    static CpuTimes sum(Stream<String> lines, Set<String> names) {
        return lines.map(line -> line.split(" +", -1))
                .filter(row -> names.contains(row[0]))
                .limit(names.size())
                .map(ProcStat::parse)
                .reduce(CpuTimes.ZERO, CpuTimes::plus);
    }

    /** The later columns count a guest's time, which the earlier ones include. */
    private static CpuTimes parse(String[] row) {
        long[] us = Arrays.stream(row, 1, STEAL + 2)
                .mapToLong(ticks -> TICK_US * Long.parseLong(ticks))
                .toArray();
        long idleUs = us[IDLE] + us[IO_WAIT];
        return new CpuTimes(Arrays.stream(us, 0, STEAL).sum() - idleUs, idleUs, us[STEAL]);
    }
}

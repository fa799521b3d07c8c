package pay.tessaly.daemon.rehearsal;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import pay.tessaly.cluster.io.Scheduling;
import pay.tessaly.node.HeapMeters;

/** Watches whether this process has the time, the CPUs and the heap to spare for a rehearsal. */
final class SpareRoom {
    private static final long NEEDED_HEAP_BYTES = 1500L << 20;
    private static final long LONGEST_NS = Duration.ofSeconds(90).toNanos();
    private static final long WINDOW_NS = Duration.ofSeconds(1).toNanos();

    /** Other processes that start with the node crowd it for a moment. */
    private static final int MOST_CROWDED_WINDOWS = 4;

    // The layout of /proc/stat.
    private static final int IDLE_COLUMN = 4;
    private static final int IO_WAIT_COLUMN = 5;
    private static final long TICK_NS = 10_000_000;

    private final Set<String> cpus =
            Scheduling.allowedCpus().stream().mapToObj(cpu -> "cpu" + cpu).collect(toSet());
    private final long startNs = System.nanoTime();
    private long windowStartNs = startNs;
    private long leftAtStartNs = leftNs();
    private int crowdedWindows;

    /** Empty if it has. It looks once a second. */
    String whyNot() {
        long elapsedNs = System.nanoTime() - windowStartNs;
        if (elapsedNs < WINDOW_NS) {
            return "";
        }
        long leftNs = leftNs();
        if (2 * (leftNs - leftAtStartNs) < elapsedNs * Runtime.getRuntime().availableProcessors()) {
            crowdedWindows++;
        }
        windowStartNs += elapsedNs;
        leftAtStartNs = leftNs;
        if (System.nanoTime() - startNs > LONGEST_NS) {
            return "its time is up";
        }
        if (crowdedWindows > MOST_CROWDED_WINDOWS) {
            return "other processes need this node's CPUs";
        }
        return hasHeap() ? "" : "the heap has too little room";
    }

    static boolean hasHeap() {
        return Runtime.getRuntime().maxMemory() - HeapMeters.retainedBytes() >= NEEDED_HEAP_BYTES;
    }

    /** The time that other processes have left on its CPUs. */
    private long leftNs() {
        return idleNs()
                + ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos();
    }

    /** Zero if the kernel doesn't tell. The CPUs then look crowded unless this process fills half of them. */
    private long idleNs() {
        try {
            return Files.readAllLines(Path.of("/proc/stat")).stream()
                    .map(line -> line.split(" ", -1))
                    .filter(row -> cpus.contains(row[0]))
                    .mapToLong(
                            row -> TICK_NS * (Long.parseLong(row[IDLE_COLUMN]) + Long.parseLong(row[IO_WAIT_COLUMN])))
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}

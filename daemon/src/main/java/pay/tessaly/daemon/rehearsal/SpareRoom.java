package pay.tessaly.daemon.rehearsal;

import java.time.Duration;
import java.util.BitSet;
import pay.tessaly.cluster.io.ProcStat;
import pay.tessaly.cluster.io.Scheduling;
import pay.tessaly.node.HeapMeters;

/** Watches whether this process has the time, the CPUs and the heap to spare for a rehearsal. */
final class SpareRoom {
    private static final long NEEDED_HEAP_BYTES = 1500L << 20;
    private static final long LONGEST_NS = Duration.ofSeconds(90).toNanos();
    private static final long WINDOW_NS = Duration.ofSeconds(1).toNanos();

    /** Other processes that start with the node crowd it for a moment. */
    private static final int MOST_CROWDED_WINDOWS = 4;

    private final BitSet cpus = Scheduling.allowedCpus();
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
        return 1000 * ProcStat.of(cpus).idleUs();
    }
}

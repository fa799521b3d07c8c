package pay.tessaly.cli.rehearsal;

import java.time.Duration;
import pay.tessaly.cli.local.CpuSet;
import pay.tessaly.cli.local.Proc;
import pay.tessaly.node.HeapMeters;

/** Watches whether this process has the time, the CPUs and the heap to spare for a rehearsal. */
final class SpareRoom {
    private static final long NEEDED_HEAP_BYTES = 1500L << 20;
    private static final long LONGEST_NS = Duration.ofSeconds(90).toNanos();
    private static final long WINDOW_NS = Duration.ofSeconds(1).toNanos();

    /** Other processes that start with the node crowd it for a moment. */
    private static final int MOST_CROWDED_WINDOWS = 4;

    private final CpuSet cpus = CpuSet.allowed();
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
        return Proc.idleNanos(cpus) + Proc.cpuNanos(ProcessHandle.current());
    }
}

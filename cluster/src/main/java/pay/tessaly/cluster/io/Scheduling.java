package pay.tessaly.cluster.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells Linux how to schedule a node's threads, since the JVM ignores thread priorities there. Needs no privilege. */
public final class Scheduling {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduling.class);
    private static final int NICE = 8;

    /** Unlike the count of cores that the launcher chooses the compiler's options by, this one follows a CPU quota. */
    private static final boolean NO_SPARE_CORE = Runtime.getRuntime().availableProcessors() <= 2;

    /** A quarter of a core that a reactor keeps busy. */
    private static final int COMPILER_NICE = 5;

    /** A node that starts under load can't keep up until it is compiled, which takes this long on half a core. */
    private static final long WARM_UP_S = 30;

    /** The JVM's rule. With more, some CPUs are left without one. */
    private static final int MOST_CPUS_WITH_A_COLLECTOR_EACH = 8;

    private static final long CPU_SET_BYTES = 128;
    private static final int PRIO_PROCESS = 0;
    private static final long SHORTEST_SLICE_NS = 100_000;

    /** The numbers of two system calls that most C libraries have no function for. */
    private record AttributeCalls(long get, long set) {}

    private static final Map<String, AttributeCalls> CALLS_BY_ARCHITECTURE =
            Map.of("amd64", new AttributeCalls(315, 314), "aarch64", new AttributeCalls(275, 274));

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long FLAGS_OFFSET = 8;
    private static final long SLICE_OFFSET = 24;
    private static final long NOT_INHERITED = 1;

    private Scheduling() {}

    /** Makes the calling thread leave most of a contended core to others. */
    static void lowerPriority() {
        Libc.call("nice", FunctionDescriptor.ofVoid(JAVA_INT), NICE);
    }

    /**
     * On a node with no core to spare, lets the calling thread take the core when it wakes, where it would wait out the
     * compiler's time slice of some milliseconds. Its share of the CPU stays the same.
     * It is only a hint: Linux before 6.12 ignores it, and a sandbox may refuse it.
     */
    public static void wakePromptly() {
        AttributeCalls calls = CALLS_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        if (calls == null || !NO_SPARE_CORE) {
            return;
        }
        FunctionDescriptor syscall = FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            Libc.call("syscall", syscall, calls.get, 0L, attributes, ATTRIBUTES_BYTES, 0L);
            attributes.set(JAVA_LONG, FLAGS_OFFSET, NOT_INHERITED);
            attributes.set(JAVA_LONG, SLICE_OFFSET, SHORTEST_SLICE_NS);
            Libc.call("syscall", syscall, calls.set, 0L, attributes, 0L, 0L);
        }
    }

    /**
     * On a node with no core to spare, puts the JVM's compilers behind the reactors after a while. The JVM's own option for
     * this acts from the start, and warns unless it runs as root.
     */
    public static void lowerCompilersOnceWarm() {
        if (NO_SPARE_CORE) {
            CompletableFuture.delayedExecutor(WARM_UP_S, TimeUnit.SECONDS).execute(Scheduling::lowerCompilers);
        }
    }

    private static void lowerCompilers() {
        FunctionDescriptor setPriority = FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT);
        for (int id : threadsNamed(" CompilerThre")) {
            Libc.call("setpriority", setPriority, PRIO_PROCESS, id, COMPILER_NICE);
        }
    }

    /**
     * Gives each of the collector's threads a CPU of its own, on a node that has one thread for each CPU. Busy as those are,
     * Linux often wakes two on the same one, and the pause is then twice as long. The JVM starts some only when it first collects.
     */
    public static void spreadCollectors() {
        pinCollectors();
        CompletableFuture.delayedExecutor(WARM_UP_S, TimeUnit.SECONDS).execute(Scheduling::pinCollectors);
    }

    private static void pinCollectors() {
        FunctionDescriptor affinity = FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(CPU_SET_BYTES, Long.BYTES);
            Libc.call("sched_getaffinity", affinity, 0, CPU_SET_BYTES, mask);
            int[] cpus = BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().toArray();
            if (cpus.length > MOST_CPUS_WITH_A_COLLECTOR_EACH
                    || cpus.length != Runtime.getRuntime().availableProcessors()) {
                return;
            }
            int next = 0;
            for (int id : threadsNamed("GC Thread#")) {
                int cpu = cpus[next++ % cpus.length];
                mask.fill((byte) 0).setAtIndex(JAVA_LONG, cpu / Long.SIZE, 1L << (cpu % Long.SIZE));
                Libc.call("sched_setaffinity", affinity, id, CPU_SET_BYTES, mask);
            }
        }
    }

    private static List<Integer> threadsNamed(String part) {
        List<Integer> ids = new ArrayList<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (nameOf(thread).contains(part)) {
                    ids.add(Integer.parseInt(String.valueOf(thread.getFileName())));
                }
            }
        } catch (IOException | DirectoryIteratorException failure) {
            LOG.warn("the JVM's own threads are scheduled as usual: {}", failure.toString());
        }
        return ids;
    }

    /** Empty if it has just ended. */
    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException _) {
            return "";
        }
    }
}

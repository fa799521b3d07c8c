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
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells Linux how to schedule a node's threads, since the JVM ignores thread priorities there. Needs no privilege. */
public final class Scheduling {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduling.class);
    private static final int NICE = 15;

    /** Unlike the count of cores that the launcher chooses the compiler's options by, this one follows a CPU quota. */
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** A sale fills all of so many. Larger nodes weren't measured: see journal/tail.md. */
    private static final int MOST_CORES_OF_A_SMALL_NODE = 4;

    private static final boolean NO_SPARE_CORE = CORES <= MOST_CORES_OF_A_SMALL_NODE;

    /** A quarter of a core that a reactor keeps busy. */
    private static final int JVM_NICE = 5;

    /** A seventieth of one. */
    private static final int LOWEST_NICE = 19;

    /** A node that starts under load can't keep up until it is compiled, which takes this long on half a core. */
    private static final long WARM_UP_S = 30;

    /** The JVM's rule. With more, some CPUs are left without one. */
    private static final int MOST_CPUS_WITH_A_COLLECTOR_EACH = 8;

    private static final long SPREAD_EVERY_S = 10;
    static final int CALLING_THREAD = 0;
    private static final FunctionDescriptor AFFINITY = FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS);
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

    private static boolean isRehearsed;

    private Scheduling() {}

    /** Makes the calling thread leave most of a contended core to others. */
    static void lowerPriority() {
        Libc.call("nice", FunctionDescriptor.ofVoid(JAVA_INT), NICE);
    }

    /**
     * Lets the calling thread take a busy core when it wakes, where it would wait out another thread's time slice of some
     * milliseconds. Its share of the CPU stays the same.
     * It is only a hint: Linux before 6.12 ignores it, and a sandbox may refuse it.
     */
    public static void wakePromptly() {
        AttributeCalls calls = CALLS_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        if (calls == null) {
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
     * On a node with no core to spare, puts the JVM's compilers and its marking behind the reactors after a while. The JVM's own option for
     * this acts from the start, and warns unless it runs as root.
     */
    public static void lowerJvmThreadsOnceWarm() {
        if (NO_SPARE_CORE) {
            CompletableFuture.delayedExecutor(WARM_UP_S, TimeUnit.SECONDS).execute(Scheduling::lowerJvmThreads);
        }
    }

    /**
     * After a whole rehearsal, the optimizing compiler still takes a tenth of a full core for minutes, mostly on code that runs too seldom
     * to repay that. From now on it gets little more than idle time. It takes the hottest methods first.
     */
    public static synchronized void lowerOptimizerOnceRehearsed() {
        isRehearsed = true;
        if (NO_SPARE_CORE) {
            lowerJvmThreads();
        }
    }

    private static synchronized void lowerJvmThreads() {
        FunctionDescriptor setPriority = FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT);
        Map<Integer, String> threads = threads();
        Map.of(
                        "C1 CompilerThre",
                        JVM_NICE,
                        "C2 CompilerThre",
                        isRehearsed ? LOWEST_NICE : JVM_NICE,
                        "G1 Conc#",
                        JVM_NICE)
                .forEach((name, nice) -> named(name, threads)
                        .forEach(id -> Libc.call("setpriority", setPriority, PRIO_PROCESS, id, nice)));
    }

    /**
     * Gives each reactor a CPU of its own, and each of the collector's threads, on a node that has one of them for each CPU.
     * Linux often wakes two on the same one, above all around a pause, and takes tens of milliseconds to part them.
     * Without this, a checkout waits a quarter to a half longer: see journal/where-the-time-goes.md.
     * It is done again and again, since threads start late, and one that a reactor starts is confined to that reactor's CPU.
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static void spreadThreads() {
        if (CORES > 1 && CORES <= MOST_CPUS_WITH_A_COLLECTOR_EACH) {
            Executors.newSingleThreadScheduledExecutor(
                            Thread.ofPlatform().name("affinity").daemon().factory())
                    .scheduleWithFixedDelay(() -> spread(CORES, threads()), 0, SPREAD_EVERY_S, TimeUnit.SECONDS);
        }
    }

    /** Does nothing unless the calling thread has so many CPUs. Under a quota it has more, which it shares with others. */
    static void spread(int cores, Map<Integer, String> threads) {
        BitSet cpus = allowedCpus();
        if (cpus.cardinality() != cores) {
            return;
        }
        Set<Integer> others = new HashSet<>(threads.keySet());
        List<Integer> reactors = named("reactor-", threads);
        boolean pinsReactors = reactors.size() == cores;
        int[] numbers = cpus.stream().toArray();
        for (List<Integer> group :
                List.of(named("GC Thread#", threads), pinsReactors ? reactors : List.<Integer>of())) {
            for (int i = 0; i < group.size(); i++) {
                BitSet own = new BitSet();
                own.set(numbers[i % cores]);
                confine(group.get(i), own);
                others.remove(group.get(i));
            }
        }
        others.stream().filter(id -> cpusOf(id).cardinality() == 1).forEach(id -> confine(id, cpus));
    }

    /** The CPUs that the calling thread may run on. */
    public static BitSet allowedCpus() {
        return cpusOf(CALLING_THREAD);
    }

    /** Empty if it has just ended. */
    static BitSet cpusOf(int thread) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(CPU_SET_BYTES, Long.BYTES);
            Libc.call("sched_getaffinity", AFFINITY, thread, CPU_SET_BYTES, mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    static void confine(int thread, BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cpus.toLongArray());
            Libc.call("sched_setaffinity", AFFINITY, thread, mask.byteSize(), mask);
        }
    }

    private static List<Integer> named(String part, Map<Integer, String> threads) {
        return threads.entrySet().stream()
                .filter(thread -> thread.getValue().contains(part))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Their names, by their ids. */
    private static Map<Integer, String> threads() {
        Map<Integer, String> names = new TreeMap<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                names.put(Integer.parseInt(String.valueOf(thread.getFileName())), nameOf(thread));
            }
        } catch (IOException | DirectoryIteratorException failure) {
            LOG.warn("the JVM's own threads are scheduled as usual: {}", failure.toString());
        }
        return names;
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

package pay.tessaly.cluster.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/** Tells Linux how to schedule the calling thread, since the JVM ignores thread priorities there. Needs no privilege. */
public final class Scheduling {
    private static final int NICE = 8;
    private static final int MAX_CROWDED_CORES = 2;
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

    /** Lets other threads have most of a contended core. */
    static void lowerPriority() {
        call("nice", FunctionDescriptor.ofVoid(JAVA_INT), NICE);
    }

    /**
     * On a node with no core to spare, lets this thread take the core when it wakes, where it would wait out the
     * compiler's time slice of some milliseconds. Its share of the CPU stays the same, so the compiler can't starve.
     * It is only a hint: Linux before 6.12 ignores it, and a sandbox may refuse it.
     */
    public static void wakePromptly() {
        AttributeCalls calls = CALLS_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        if (calls == null || Runtime.getRuntime().availableProcessors() > MAX_CROWDED_CORES) {
            return;
        }
        FunctionDescriptor syscall = FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            call("syscall", syscall, calls.get, 0L, attributes, ATTRIBUTES_BYTES, 0L);
            attributes.set(JAVA_LONG, FLAGS_OFFSET, NOT_INHERITED);
            attributes.set(JAVA_LONG, SLICE_OFFSET, SHORTEST_SLICE_NS);
            call("syscall", syscall, calls.set, 0L, attributes, 0L, 0L);
        }
    }

    @SuppressWarnings("restricted")
    private static void call(String function, FunctionDescriptor signature, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        MethodHandle handle = linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature);
        try {
            handle.invokeWithArguments(arguments);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}

package pay.tessaly.cluster.io;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Executors for work that blocks. Each runs one task at a time, on a thread that ends when it has long been idle. */
public final class Workers {
    private static final long IDLE_S = 60;
    private static final int NICE = 8;

    private Workers() {}

    public static Executor serial(String name) {
        return serial(Thread.ofPlatform().name(name).daemon().factory());
    }

    /** For checkpoints, indexing and copies, which should use the time that the lanes leave. */
    public static Executor yielding(String name) {
        return serial(work -> Thread.ofPlatform().name(name).daemon().unstarted(() -> {
            lowerPriority();
            work.run();
        }));
    }

    private static Executor serial(ThreadFactory threads) {
        var pool = new ThreadPoolExecutor(0, 1, IDLE_S, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), threads);
        return task -> pool.execute(() -> Fatal.runOrHalt(task));
    }

    /** The JVM ignores thread priorities on Linux, where {@code nice} applies to the calling thread alone. */
    @SuppressWarnings("restricted")
    private static void lowerPriority() {
        Linker linker = Linker.nativeLinker();
        MethodHandle nice = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
        try {
            nice.invokeExact(NICE);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}

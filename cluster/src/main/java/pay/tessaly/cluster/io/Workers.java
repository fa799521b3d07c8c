package pay.tessaly.cluster.io;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Executors for work that blocks. Each runs one task at a time, on a thread that ends when it has long been idle. */
public final class Workers {
    private static final long IDLE_S = 60;
    private static final long STARTED_NS = System.nanoTime();
    private static final long STARTING_NS = TimeUnit.SECONDS.toNanos(10);
    private static final ThreadLocal<Boolean> YIELDS = ThreadLocal.withInitial(() -> false);

    private Workers() {}

    /** For the log, which every payment waits for. */
    public static Executor prompt(String name) {
        return serial(name, Scheduling::wakePromptly);
    }

    /**
     * For checkpoints, indexing and copies, which should use the time that the reactors leave. A node that has just started leaves
     * none, and its clients wait for such work: its images, and the gateway's feed. So it yields only after that.
     */
    public static Executor yielding(String name) {
        Executor serial = serial(name, () -> {});
        return task -> serial.execute(() -> {
            if (!YIELDS.get() && System.nanoTime() - STARTED_NS > STARTING_NS) {
                YIELDS.set(true);
                Scheduling.lowerPriority();
            }
            task.run();
        });
    }

    private static Executor serial(String name, Runnable atStart) {
        ThreadFactory threads = work -> Thread.ofPlatform().name(name).daemon().unstarted(() -> {
            atStart.run();
            work.run();
        });
        var pool = new ThreadPoolExecutor(0, 1, IDLE_S, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), threads);
        return task -> pool.execute(() -> Fatal.runOrHalt(task));
    }
}

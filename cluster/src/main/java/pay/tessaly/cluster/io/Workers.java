package pay.tessaly.cluster.io;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Executors for work that blocks. Each runs one task at a time, on a thread that ends when it has long been idle. */
public final class Workers {
    private static final long IDLE_S = 60;

    private Workers() {}

    /** For the log, which every payment waits for. */
    public static Executor prompt(String name) {
        return serial(name, Scheduling::wakePromptly);
    }

    /** For checkpoints, indexing and copies, which should use the time that the reactors leave. */
    public static Executor yielding(String name) {
        return serial(name, Scheduling::lowerPriority);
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

package pay.tessaly.cluster.io;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Executors for work that blocks. */
public final class Workers {
    private static final long IDLE_S = 60;

    private Workers() {}

    /** Runs tasks one at a time, on a thread that ends when it has long had nothing to do. */
    public static Executor serial(String name) {
        var pool = new ThreadPoolExecutor(
                0,
                1,
                IDLE_S,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name).daemon().factory());
        return task -> pool.execute(() -> Fatal.runOrHalt(task));
    }
}

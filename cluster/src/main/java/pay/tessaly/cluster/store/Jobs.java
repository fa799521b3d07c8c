package pay.tessaly.cluster.store;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import pay.tessaly.cluster.host.CorruptException;

/** Runs one replica's disk work in order, off its loop, and brings the results back. */
final class Jobs {
    private final Executor worker;
    private final Executor loop;
    private final Consumer<CorruptException> onCorrupt;
    private volatile boolean stopped;

    Jobs(Executor worker, Executor loop, Consumer<CorruptException> onCorrupt) {
        this.worker = worker;
        this.loop = loop;
        this.onCorrupt = onCorrupt;
    }

    /** Damage that the job finds stops the replica. */
    <T> void get(Supplier<T> job, Consumer<T> then) {
        attempt(job, then, onCorrupt);
    }

    /** For a job that can find a history damaged and leave the replica as good as before. */
    <T> void attempt(Supplier<T> job, Consumer<T> then, Consumer<CorruptException> onDamage) {
        worker.execute(() -> {
            if (stopped) {
                return;
            }
            try {
                T result = job.get();
                onLoop(() -> then.accept(result));
            } catch (CorruptException damage) {
                onLoop(() -> onDamage.accept(damage));
            }
        });
    }

    void run(Runnable job, Runnable then) {
        get(
                () -> {
                    job.run();
                    return true;
                },
                _ -> then.run());
    }

    /** Drops all jobs and results that are waiting, then runs {@code last}. */
    void stop(Runnable last) {
        stopped = true;
        worker.execute(last);
    }

    private void onLoop(Runnable task) {
        loop.execute(() -> {
            if (!stopped) {
                task.run();
            }
        });
    }
}

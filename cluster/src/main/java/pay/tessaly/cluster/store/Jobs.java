package pay.tessaly.cluster.store;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import pay.tessaly.cluster.host.CorruptException;

/** Runs one replica's disk work in order, off its loop, and brings the results back. */
final class Jobs {
    private final Executor worker;
    private final Executor workerInTurn;
    private final int sliceBytes;
    private final Executor loop;
    private final Consumer<CorruptException> onCorrupt;
    private volatile boolean stopped;

    /** For a history that shares its disk with no log. */
    Jobs(Executor worker, Executor loop, Consumer<CorruptException> onCorrupt) {
        this(worker, worker, Integer.MAX_VALUE, loop, onCorrupt);
    }

    Jobs(Executor worker, Executor workerInTurn, int sliceBytes, Executor loop, Consumer<CorruptException> onCorrupt) {
        this.workerInTurn = workerInTurn;
        this.sliceBytes = sliceBytes;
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

    /** On the loop, for damage that a job has found and that no peer's records would mend. */
    void stopReplica(CorruptException damage) {
        onCorrupt.accept(damage);
    }

    /** About how much of the history may be written between two syncs. */
    int sliceBytes() {
        return sliceBytes;
    }

    /** See {@link SyncTurns}. Later jobs wait for it. */
    void syncInTurn(HistoryFile file) {
        runInTurn(file::sync);
    }

    /** For a job that writes and syncs about a slice. */
    void runInTurn(Runnable job) {
        workerInTurn.execute(() -> {
            if (!stopped) {
                job.run();
            }
        });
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

package pay.tessaly.simulation.world;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A task that can stop halfway and go on later. It and its caller take turns, so they never run at once, and a seed still repeats. */
final class OwnStack {
    private final Semaphore tasksTurn = new Semaphore(0);
    private final Semaphore callersTurn = new Semaphore(0);
    private @Nullable Throwable failure;

    /** Returns once the task has ended or stopped. */
    void start(Executor threads, Runnable task) {
        threads.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error thrown) {
                failure = thrown;
            } finally {
                callersTurn.release();
            }
        });
        awaitTask();
    }

    /** The task calls it. */
    void stop() {
        callersTurn.release();
        tasksTurn.acquireUninterruptibly();
    }

    /** Returns once the task has ended or stopped again. */
    void goOn() {
        tasksTurn.release();
        awaitTask();
    }

    private void awaitTask() {
        callersTurn.acquireUninterruptibly();
        if (failure != null) {
            throw new Violation("a thread that blocks threw " + failure, failure);
        }
    }
}

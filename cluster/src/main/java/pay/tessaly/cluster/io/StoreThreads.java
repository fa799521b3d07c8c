package pay.tessaly.cluster.io;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.StoreException;

/** The threads on which a real store's calls block. */
final class StoreThreads implements StoreCallers {
    private static final long IDLE_S = 60;

    /** On a store that hangs, further calls fail at once, so that they hold no memory. */
    private static final int MAX_WAITING_CALLS = 256;

    /** Its exception's message says what is wrong. */
    interface Io<T> {
        T run() throws IOException;
    }

    private final ThreadPoolExecutor threads;

    StoreThreads(int count) {
        this(count, Thread.ofPlatform().daemon());
    }

    StoreThreads(int count, Thread.Builder kind) {
        threads = new ThreadPoolExecutor(
                count,
                count,
                IDLE_S,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_WAITING_CALLS),
                kind.name("archive").factory());
        threads.allowCoreThreadTimeOut(true);
    }

    /** Canceling the result interrupts the call. */
    @Override
    public <T> CompletableFuture<T> call(String what, Io<T> io) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        Consumer<String> fail = why -> outcome.completeExceptionally(
                new StoreException(StoreException.Kind.UNAVAILABLE, "can't " + what + ": " + why));
        try {
            FutureTask<?> task = new FutureTask<>(
                    () -> Fatal.runOrHalt(() -> {
                        try {
                            outcome.complete(io.run());
                        } catch (IOException failure) {
                            fail.accept(String.valueOf(failure.getMessage()));
                        }
                    }),
                    true);
            threads.execute(task);
            var _ = outcome.whenComplete((_, _) -> {
                if (outcome.isCancelled()) {
                    threads.remove(task);
                    task.cancel(true);
                }
            });
        } catch (RejectedExecutionException _) {
            fail.accept(MAX_WAITING_CALLS + " calls wait for the store");
        }
        return outcome;
    }
}

package pay.tessaly.cluster.io;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.StoreException;

/** The threads on which a real store's calls block. */
final class StoreThreads {
    private static final long IDLE_S = 60;

    /** On a store that hangs, further calls fail at once, so that they hold no memory. */
    private static final int MAX_WAITING_CALLS = 256;

    /** Its exception's message says what is wrong. */
    interface Io<T> {
        T run() throws IOException;
    }

    private final ThreadPoolExecutor threads;

    StoreThreads(int count) {
        threads = new ThreadPoolExecutor(
                count,
                count,
                IDLE_S,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_WAITING_CALLS),
                Thread.ofPlatform().name("archive").daemon().factory());
        threads.allowCoreThreadTimeOut(true);
    }

    /** @param what such as "read NAME" */
    <T> CompletableFuture<T> call(String what, Io<T> io) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        Consumer<String> fail = why -> outcome.completeExceptionally(
                new StoreException(StoreException.Kind.UNAVAILABLE, "can't " + what + ": " + why));
        try {
            threads.execute(() -> Fatal.runOrHalt(() -> {
                try {
                    outcome.complete(io.run());
                } catch (IOException failure) {
                    fail.accept(String.valueOf(failure.getMessage()));
                }
            }));
        } catch (RejectedExecutionException _) {
            fail.accept(MAX_WAITING_CALLS + " calls wait for the store");
        }
        return outcome;
    }
}

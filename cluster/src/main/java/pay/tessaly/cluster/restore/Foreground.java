package pay.tessaly.cluster.restore;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The threads and clocks of a command, which may block, as an interface so that a simulation can run the command. */
public interface Foreground {
    /** Returns when the call has ended, either way, or this long has passed on a steady clock. */
    void await(CompletableFuture<?> call, long limitMs);

    /** Side by side, if there are threads for it. It returns, or throws, only once no action is running. */
    <T> void forEach(List<T> items, Consumer<T> action);

    /** Runs a short task on any thread, whatever the command is doing by then. */
    void schedule(long delayMs, Runnable task);

    long wallMs();

    default void sleep(long durationMs) {
        await(new CompletableFuture<>(), durationMs);
    }
}

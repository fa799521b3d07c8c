package pay.tessaly.cli.backup;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import pay.tessaly.cluster.restore.Foreground;

/** A command's real threads and clocks. */
final class RealForeground implements Foreground {
    /** Each has a few calls of the store under way. */
    private static final int MAX_THREADS = 32;

    @Override
    public void await(CompletableFuture<?> call, long limitMs) {
        call.handle((_, _) -> true)
                .completeOnTimeout(false, limitMs, TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public <T> void forEach(List<T> items, Consumer<T> action) {
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        List<CompletableFuture<Void>> tasks;
        try (ExecutorService threads =
                Executors.newFixedThreadPool(Math.clamp(Runtime.getRuntime().availableProcessors(), 4, MAX_THREADS))) {
            tasks = items.stream()
                    .map(item ->
                            CompletableFuture.runAsync(() -> unlessFailed(failure, () -> action.accept(item)), threads))
                    .toList();
        }
        tasks.forEach(CompletableFuture::join);
        RuntimeException first = failure.get();
        if (first != null) {
            throw first;
        }
    }

    private static void unlessFailed(AtomicReference<RuntimeException> failure, Runnable action) {
        try {
            if (failure.get() == null) {
                action.run();
            }
        } catch (RuntimeException thrown) {
            failure.compareAndSet(null, thrown);
        }
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS).execute(task);
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }
}

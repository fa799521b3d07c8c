package pay.tessaly.load.audit;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a blocking job for each item, on a thread of its own. */
final class InParallel {
    interface Job<T> {
        void run(T item) throws IOException, InterruptedException;
    }

    private InParallel() {}

    static <T> void run(List<T> items, Job<T> job) throws IOException, InterruptedException {
        List<Callable<T>> tasks = items.stream()
                .<Callable<T>>map(item -> () -> {
                    job.run(item);
                    return item;
                })
                .toList();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<T> task : threads.invokeAll(tasks)) {
                task.get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw new IOException(failure.getMessage(), e);
            }
            throw new IllegalStateException("the audit failed", e);
        }
    }
}

package pay.tessaly.cluster.io;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Threads whose work is of no consequence, and all that they start in turn. They leave a contended core to the node, and a failure
 * in one doesn't stop the process.
 */
public final class ScratchThreads extends ThreadGroup {
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    public ScratchThreads(String name) {
        super(name);
    }

    /** Those that the calling thread belongs to, or null. */
    public static @Nullable ScratchThreads current() {
        return Thread.currentThread().getThreadGroup() instanceof ScratchThreads own ? own : null;
    }

    public Thread start(Runnable work) {
        return Thread.ofPlatform().group(this).name(getName()).daemon().start(() -> {
            Scheduling.lowerPriority();
            work.run();
        });
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        firstFailure.compareAndSet(null, failure);
    }

    public @Nullable Throwable failure() {
        return firstFailure.get();
    }
}

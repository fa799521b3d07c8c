package pay.tessaly.cluster.host;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a bug in the work of one reactor's leaders from stopping the node. That work changes only their memory, which the
 * next leader builds anew from the shard's state. So it is enough that a leader whose memory is in doubt steps down.
 */
public final class Bulkhead implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(Bulkhead.class);
    private static final long LOG_EVERY_MS = 1000;

    private final Loop loop;
    private Runnable onStrayFailure = () -> {};
    private long nextLogMs = Long.MIN_VALUE;

    public Bulkhead(Loop loop) {
        this.loop = loop;
    }

    /** The listener hears of each failure in {@link #execute}, which can't tell whose work it was. */
    public void onStrayFailure(Runnable listener) {
        onStrayFailure = listener;
    }

    /** Runs the work of a known shard, and returns false if it failed. Damage to its files is for its replica to catch. */
    public boolean survives(int shard, Runnable work) {
        try {
            work.run();
            return true;
        } catch (Dismissal | CorruptException notABug) {
            throw notABug;
        } catch (RuntimeException | StackOverflowError | AssertionError bug) {
            log("the leader of shard " + shard + " has met a bug, and will step down", bug);
            return false;
        }
    }

    /** Runs work that any of the reactor's leaders may have asked for, such as a timer's or an answer's. */
    @Override
    public void execute(Runnable work) {
        accept(Runnable::run, work);
    }

    /** Like {@link #execute}, for a callback. */
    public <T extends @Nullable Object> void accept(Consumer<T> callback, T value) {
        try {
            callback.accept(value);
        } catch (Dismissal dismissal) {
            throw dismissal;
        } catch (RuntimeException | StackOverflowError | AssertionError bug) {
            log("a task has met a bug, so the leaders on its reactor step down", bug);
            onStrayFailure.run();
        }
    }

    public <T extends @Nullable Object> Consumer<T> around(Consumer<T> callback) {
        return value -> accept(callback, value);
    }

    /** The reactor's loop, with each task run by {@link #execute}. */
    public Loop loop() {
        return new GuardedLoop(loop, this);
    }

    private void log(String message, Throwable bug) {
        if (loop.nowMs() >= nextLogMs) {
            nextLogMs = loop.nowMs() + LOG_EVERY_MS;
            LOG.error(message, bug);
        }
    }
}

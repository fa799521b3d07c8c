package pay.tessaly.cluster.host;

import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs work that grows with the backlog or the history, a slice in each turn of a loop. A loop that stays in one turn sends no
 * heartbeats, so its shards lose their leaders, and the next leaders meet the same work.
 *
 * <p>The first slice runs at once, so a small job is done when the call returns. Anything may change between two slices. A job
 * therefore walks a copy, a queue or a position, and looks each item up again.
 *
 * @param timer sets the next slice. With a leader's, the job ends with the term, and what was to follow it never runs
 * @param keepsUp see {@link #keepingUp}
 */
public record Slices(Loop loop, Timer timer, boolean keepsUp) {
    /** A slice has at most this many steps, so that it also ends where the clock stands still. */
    public static final int MOST_STEPS = 512;

    /** It ends sooner once this time has passed. Each of a loop's shards may have a job, and they all run in one turn. */
    private static final long MOST_US = 2000;

    /** Such as {@link Loop#schedule}. Unlike a task, a timer lets the loop read its sockets first. */
    @FunctionalInterface
    public interface Timer {
        void schedule(long delayMs, Runnable task);
    }

    /** For work that outlives any term as leader. */
    public Slices(Loop loop) {
        this(loop, loop::schedule);
    }

    public Slices(Loop loop, Timer timer) {
        this(loop, timer, false);
    }

    /** For a queue that new work goes on feeding while it is served. It also gets its {@link TurnShare}. */
    public Slices keepingUp() {
        return new Slices(loop, timer, true);
    }

    /** Takes steps for as long as there is more to do, and then runs {@code then}. */
    public void repeat(BooleanSupplier hasMore, Runnable step, Runnable then) {
        long endUs = loop.nowUs() + MOST_US;
        for (int steps = 0; hasMore.getAsBoolean(); steps++) {
            if (steps == MOST_STEPS || (steps > 0 && loop.nowUs() >= endUs)) {
                goOnLater(hasMore, step, then);
                return;
            }
            step.run();
        }
        then.run();
    }

    private void goOnLater(BooleanSupplier hasMore, Runnable step, Runnable then) {
        if (!keepsUp) {
            timer.schedule(0, () -> repeat(hasMore, step, then));
            return;
        }
        var share = new TurnShare(loop::nowUs);
        share.begin();
        timer.schedule(0, () -> {
            share.use(hasMore, step);
            repeat(hasMore, step, then);
        });
    }

    public <T> void forEach(Iterator<? extends T> items, Consumer<T> action, Runnable then) {
        repeat(items::hasNext, () -> action.accept(items.next()), then);
    }

    public <T> void forEach(Iterator<? extends T> items, Consumer<T> action) {
        forEach(items, action, () -> {});
    }
}

package pay.tessaly.cluster.host;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.Consumer;

/** Work that comes in bursts, done in order and in {@link Slices}. A job for each burst would give each its own slice of every turn. */
public final class SlicedQueue<T> {
    private final Slices slices;
    private final Consumer<T> action;
    private final ArrayDeque<T> items = new ArrayDeque<>();
    private boolean isRunning;

    public SlicedQueue(Slices slices, Consumer<T> action) {
        this.slices = slices;
        this.action = action;
    }

    /** For what clients send, which goes on coming while the queue is served. It also gets its {@link TurnShare}. */
    public static <T> SlicedQueue<T> keepingUp(Loop loop, Consumer<T> action) {
        return new SlicedQueue<>(loop, action);
    }

    private SlicedQueue(Loop loop, Consumer<T> action) {
        var share = new TurnShare(loop::nowUs);
        this.action = action;
        slices = new Slices(loop, (delayMs, nextSlice) -> {
            share.begin();
            loop.schedule(delayMs, () -> {
                share.use(this::hasMore, this::step);
                nextSlice.run();
            });
        });
    }

    private boolean hasMore() {
        return !items.isEmpty();
    }

    private void step() {
        action.accept(items.remove());
    }

    public void addAll(Collection<? extends T> more) {
        items.addAll(more);
        if (!isRunning) {
            isRunning = true;
            slices.repeat(this::hasMore, this::step, () -> isRunning = false);
        }
    }

    public int size() {
        return items.size();
    }

    /** Takes out those that still wait. */
    public void drainTo(Collection<? super T> taker) {
        taker.addAll(items);
        items.clear();
    }
}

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

    public void addAll(Collection<? extends T> more) {
        items.addAll(more);
        if (!isRunning) {
            isRunning = true;
            slices.repeat(() -> !items.isEmpty(), () -> action.accept(items.remove()), () -> isRunning = false);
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

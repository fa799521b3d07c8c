package pay.tessaly.base;

import java.util.Collection;
import java.util.Iterator;
import java.util.function.BiConsumer;

/** Takes an asynchronous step for each of some items. Every step must finish on the thread that began it. */
public final class Fanout {
    private Fanout() {}

    /**
     * Starts them all at once.
     *
     * @param step gets an item, and what to run when it has finished. If one never does, neither does the whole
     */
    public static <T> void forEach(Collection<T> items, BiConsumer<T, Runnable> step, Runnable done) {
        int[] unfinished = {items.size() + 1};
        Runnable finished = () -> {
            if (--unfinished[0] == 0) {
                done.run();
            }
        };
        items.forEach(item -> step.accept(item, finished));
        finished.run();
    }

    /**
     * Starts each step once the one before has finished. If one never does, neither the rest nor {@code done} is run.
     * Steps that finish at once nest on the stack, so those of a long walk must finish in later tasks.
     */
    public static <T> void inTurn(Iterator<T> items, BiConsumer<T, Runnable> step, Runnable done) {
        if (items.hasNext()) {
            step.accept(items.next(), () -> inTurn(items, step, done));
        } else {
            done.run();
        }
    }
}

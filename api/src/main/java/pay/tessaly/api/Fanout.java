package pay.tessaly.api;

import java.util.Collection;
import java.util.function.BiConsumer;

/** Runs steps of one request side by side, on its reactor. */
public final class Fanout {
    private Fanout() {}

    /** @param step gets an item, and what to run when it has finished. If one never does, neither does the whole */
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
}

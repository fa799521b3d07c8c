package pay.tessaly.cli.adapter;

import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Runs blocking tasks side by side. */
final class Parallel {
    private Parallel() {}

    static <T> List<T> times(int count, Supplier<T> task) {
        return all(Collections.nCopies(count, task));
    }

    /** The results are in order. A task's exception is thrown as it is. */
    static <T> List<T> all(List<Supplier<T>> tasks) {
        return tasks.stream()
                .gather(Gatherers.mapConcurrent(tasks.size(), Supplier::get))
                .toList();
    }
}

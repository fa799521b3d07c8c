package pay.tessaly.cluster.archive.upload;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Things that each wait for one entry of a log. Those of one entry keep their order. */
final class Waiters<T> {
    private final NavigableMap<Long, List<T>> byEntry = new TreeMap<>();

    void add(long entry, T waiter) {
        byEntry.computeIfAbsent(entry, _ -> new ArrayList<>()).add(waiter);
    }

    void release(long upTo, Consumer<T> action) {
        while (!byEntry.isEmpty() && byEntry.firstKey() <= upTo) {
            byEntry.pollFirstEntry().getValue().forEach(action);
        }
    }

    void removeIf(Predicate<T> test, Consumer<T> action) {
        List<T> removed = new ArrayList<>();
        for (List<T> waiters : byEntry.values()) {
            waiters.stream().filter(test).forEach(removed::add);
            waiters.removeIf(test);
        }
        byEntry.values().removeIf(List::isEmpty);
        removed.forEach(action);
    }
}

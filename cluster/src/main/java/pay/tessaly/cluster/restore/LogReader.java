package pay.tessaly.cluster.restore;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import pay.tessaly.cluster.archive.layout.LogObject;

/** Reads one node's log in order, as far as the first object that is missing, and keeps fetching ahead meanwhile. */
final class LogReader {
    private final ArchivedCluster cluster;
    private final long last;
    private final int window;
    private final ArrayDeque<CompletableFuture<Optional<LogObject>>> ahead = new ArrayDeque<>();
    private LogObject.Name next;

    /** @param window how many objects are fetched at once */
    LogReader(ArchivedCluster cluster, LogObject.Name first, long last, int window) {
        this.cluster = cluster;
        this.last = last;
        this.window = window;
        next = first;
        fetchAhead();
    }

    private void fetchAhead() {
        while (ahead.size() < window && next.number() + ahead.size() <= last) {
            ahead.add(cluster.startFindInLog(new LogObject.Name(next.run(), next.number() + ahead.size())));
        }
    }

    boolean isAtEnd() {
        return ahead.isEmpty();
    }

    /** The first that {@link #take} has yet to give. */
    LogObject.Name next() {
        return next;
    }

    /** Waits for a window's objects. */
    List<LogObject> take() {
        List<LogObject> taken = new ArrayList<>();
        while (taken.size() < window && !isAtEnd()) {
            cluster.store()
                    .join(ahead.remove())
                    .ifPresentOrElse(
                            object -> {
                                taken.add(object);
                                next = next.next();
                                fetchAhead();
                            },
                            ahead::clear);
        }
        return taken;
    }
}

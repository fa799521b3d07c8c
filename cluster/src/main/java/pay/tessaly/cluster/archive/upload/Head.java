package pay.tessaly.cluster.archive.upload;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.Loop;

/**
 * Keeps one object that says what a node has stored. Nothing is confirmed before the head tells of it or has a copy of it, so a store
 * that has lost what matters either falls short of a head, or lacks one. It runs on the first reactor.
 *
 * <p>A copy of an earlier write may land late, and put the head back. While that can happen, each head is also stored under a second
 * name, to which no such copy is on its way.
 */
final class Head {
    static final long NOT_WRITING = Long.MAX_VALUE;

    private record Place(String name, AtomicInteger unsettled) {
        Place(String name) {
            this(name, new AtomicInteger());
        }

        boolean mayGoBack() {
            return unsettled.get() > 0;
        }
    }

    private final Loop loop;
    private final StoreCalls calls;
    private final Place first;
    private final LongFunction<String> secondNames;
    private final Supplier<LogObject> content;
    private List<Runnable> waiting = new ArrayList<>();
    private volatile long writingSinceMs = NOT_WRITING;
    private boolean exists;
    private @Nullable Place second;
    private long seconds;

    Head(Loop loop, StoreCalls calls, Names.Epoch epoch, long run, Supplier<LogObject> content) {
        this.loop = loop;
        this.calls = calls;
        first = new Place(epoch.head(run));
        secondNames = number -> epoch.secondHead(run, number);
        this.content = content;
    }

    /** Goes on once a head is stored that was made from now on. One is written at a time. */
    void renew(Runnable then) {
        waiting.add(then);
        writeIfDue();
    }

    private void writeIfDue() {
        if (writingSinceMs == NOT_WRITING && !waiting.isEmpty()) {
            writingSinceMs = loop.nowMs();
            // The shards of one log object ask one after another.
            loop.execute(this::write);
        }
    }

    private void write() {
        List<Runnable> served = waiting;
        waiting = new ArrayList<>();
        Place old = second;
        if (!first.mayGoBack()) {
            second = null;
        } else if (old == null || old.mayGoBack()) {
            second = new Place(secondNames.apply(seconds++));
        }
        store(second == null ? List.of(first) : List.of(first, second), () -> {
            if (old != null && !old.equals(second)) {
                calls.drop(old.name);
            }
            exists = true;
            writingSinceMs = NOT_WRITING;
            served.forEach(Runnable::run);
            writeIfDue();
        });
    }

    private void store(List<Place> places, Runnable then) {
        byte[] bytes = content.get().toBytes();
        Fanout.forEach(places, (place, stored) -> calls.put(place.name, bytes, place.unsettled, stored), then);
    }

    boolean exists() {
        return exists;
    }

    /** On any reactor. */
    long writingSinceMs() {
        return writingSinceMs;
    }
}

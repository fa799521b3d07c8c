package pay.tessaly.cluster.archive.upload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.host.Loop;

/**
 * Keeps one object that says what a node has stored. Nothing is confirmed before the head tells of it, so a store that loses any
 * objects which matter either falls short of a head, or lacks one. It runs on the first reactor.
 */
final class Head {
    static final long NOT_WRITING = Long.MAX_VALUE;

    private final Loop loop;
    private final StoreCalls calls;
    private final String name;
    private final Supplier<LogObject> content;
    private List<Runnable> waiting = new ArrayList<>();
    private volatile long writingSinceMs = NOT_WRITING;
    private boolean exists;

    Head(Loop loop, StoreCalls calls, String name, Supplier<LogObject> content) {
        this.loop = loop;
        this.calls = calls;
        this.name = name;
        this.content = content;
    }

    /** Goes on once a head is stored that was made from now on. One is written at a time, so that they land in order. */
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
        calls.put(name, content.get().toBytes(), () -> {
            exists = true;
            writingSinceMs = NOT_WRITING;
            served.forEach(Runnable::run);
            writeIfDue();
        });
    }

    boolean exists() {
        return exists;
    }

    /** On any reactor. */
    long writingSinceMs() {
        return writingSinceMs;
    }
}

package pay.tessaly.cluster.store;

import static pay.tessaly.cluster.store.Segments.offsetOf;
import static pay.tessaly.cluster.store.Segments.segmentOf;
import static pay.tessaly.cluster.store.Segments.startOf;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;

/** The node's one write-ahead log, shared by all its shards so that one fsync serves them all. Any loop may append. */
final class Wal {
    private record Run(long position, Encoder bytes) {}

    private record Waiter(long position, Executor loop, Runnable task) {}

    private final Segments segments;
    private final Executor writer;
    private final int segmentBytes;
    private final Supplier<Owner> owner;

    // Guarded by this.
    private final Map<Integer, Long> neededFrom = new HashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private List<Run> unwritten = new ArrayList<>();
    private final ArrayDeque<Encoder> spares = new ArrayDeque<>();
    private final Map<Integer, LogSummary.Tail> tails = new HashMap<>();
    private FeatureLevel form = FeatureLevel.V0_2;
    private long logId;
    private long lastRecordEnd;
    private long end;
    private boolean writing;
    private int pauses;

    private volatile long durable;

    /**
     * Goes on in a new segment.
     *
     * @param recoveredEnd where the log was found to end
     * @param highestNamed the highest position that any file names. The log may have lost its end, and such a position
     *     must never be used again
     */
    Wal(Segments segments, Executor writer, Supplier<Owner> owner, long recoveredEnd, long highestNamed) {
        this.segments = segments;
        this.writer = writer;
        this.owner = owner;
        segmentBytes = segments.segmentBytes();
        lastRecordEnd = recoveredEnd;
        end = startOf(1 + Math.max(segments.last(), segmentOf(highestNamed)));
        durable = end;
    }

    /** Like {@link #append(Encoder)}, for a record that leaves its shard's log like this. */
    synchronized long append(Encoder record, int shard, LogSummary.Tail tail) {
        tails.put(shard, tail);
        return append(record);
    }

    /** For a log that changed by a checkpoint, which is durable. */
    synchronized void note(int shard, LogSummary.Tail tail) {
        tails.put(shard, tail);
    }

    /** It is true once its end is durable. */
    synchronized LogSummary summary() {
        return new LogSummary(lastRecordEnd, new TreeMap<>(tails));
    }

    /** Appends a record that starts with its shard's number, and returns the position after it. */
    synchronized long append(Encoder record) {
        if (offsetOf(end) >= segmentBytes) {
            end = startOf(segmentOf(end) + 1);
        }
        boolean followsSync = offsetOf(end) > 0 && unwritten.isEmpty();
        if (offsetOf(end) == 0 || followsSync) {
            unwritten.add(
                    new Run(end, spares.isEmpty() ? new Encoder() : spares.pop().clear()));
        }
        Run run = unwritten.getLast();
        if (offsetOf(end) == 0) {
            form = owner.get().logForm();
            logId = owner.get().logId();
            run.bytes.raw(Format.LOG.header(form));
            add(run, new Encoder().number(lastRecordEnd), false);
        }
        add(run, record, followsSync);
        end = run.position + run.bytes.size();
        lastRecordEnd = end;
        return end;
    }

    /** Starts no further write until as many calls of {@link #resume}. */
    synchronized void pause() {
        pauses++;
    }

    synchronized boolean isPaused() {
        return pauses > 0;
    }

    void resume() {
        synchronized (this) {
            pauses--;
        }
        writeSoon();
    }

    /** Nothing that was appended need be written before this is called. */
    void writeSoon() {
        synchronized (this) {
            if (writing || pauses > 0 || unwritten.isEmpty()) {
                return;
            }
            writing = true;
        }
        // Outside the lock, since the writer may take this core at once.
        writer.execute(this::write);
    }

    private void add(Run run, Encoder record, boolean followsSync) {
        run.bytes.checked(record, Owner.logSalt(form, logId, run.position + run.bytes.size(), followsSync));
    }

    int segmentBytes() {
        return segmentBytes;
    }

    boolean isDurable(long position) {
        return position <= durable;
    }

    void whenDurable(long position, Executor loop, Runnable task) {
        synchronized (this) {
            if (!isDurable(position)) {
                waiters.add(new Waiter(position, loop, task));
                return;
            }
        }
        // Outside the lock, since a shard's worker takes its own first.
        loop.execute(task);
    }

    synchronized long end() {
        return end;
    }

    /** How much has been written since a position, in segments. One that was cut short counts as full. */
    double segmentsSince(long position) {
        long now = end();
        return segmentOf(now) - segmentOf(position) + (offsetOf(now) - offsetOf(position)) / (double) segmentBytes;
    }

    /** Keeps a shard's records from this position on. */
    synchronized void keep(int shard, long position) {
        neededFrom.put(shard, position);
    }

    synchronized void release(int shard) {
        neededFrom.remove(shard);
        tails.remove(shard);
    }

    private synchronized long oldestNeeded() {
        return neededFrom.values().stream().reduce(durable, Math::min);
    }

    private void write() {
        List<Run> runs;
        long upTo;
        synchronized (this) {
            runs = unwritten;
            unwritten = new ArrayList<>();
            upTo = end;
        }
        for (Run run : runs) {
            if (offsetOf(run.position) == 0) {
                segments.start(segmentOf(run.position), segmentOf(oldestNeeded()));
            }
            segments.write(run.position, run.bytes);
        }
        List<Waiter> done = new ArrayList<>();
        synchronized (this) {
            durable = upTo;
            spares.push(runs.getFirst().bytes);
            waiters.removeIf(waiter -> waiter.position <= upTo && done.add(waiter));
            writing = false;
            writeSoon();
        }
        done.forEach(waiter -> waiter.loop.execute(waiter.task));
    }
}

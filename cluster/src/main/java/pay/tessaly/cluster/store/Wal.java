package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;

/**
 * The node's one write-ahead log, shared by all its shards so that one fsync serves them all. Any loop may append.
 * A position is a segment's number times 2^32, plus an offset in it.
 */
public final class Wal {
    private static final Logger LOG = LoggerFactory.getLogger(Wal.class);
    private static final String FOLDER = "log";
    private static final int OFFSET_BITS = 32;

    /** Takes the records that were found at start. */
    interface Reader {
        void accept(int shard, long position, Decoder record);
    }

    private record Run(long position, Encoder bytes) {}

    private record Waiter(long position, Executor loop, Runnable task) {}

    private final Disk disk;
    private final Executor writer;
    private final int segmentBytes;

    // Guarded by this.
    private final Map<Integer, Long> neededFrom = new HashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private List<Run> unwritten = new ArrayList<>();
    private @Nullable Encoder spare;
    private long end;
    private boolean writing;

    private volatile long durable;

    // The writer's own.
    private Disk.@Nullable File file;
    private long fileSegment;

    /**
     * Reads the log, and goes on in a new segment.
     *
     * @param usedUpTo the highest position that a checkpoint names. The log may have lost its end, and a position must
     *     never be used twice
     */
    Wal(Disk disk, Executor writer, int segmentBytes, long usedUpTo, Reader reader) {
        this.disk = disk;
        this.writer = writer;
        this.segmentBytes = segmentBytes;
        long last = segmentOf(usedUpTo);
        boolean intact = true;
        for (long segment : segments()) {
            last = Math.max(last, segment);
            if (intact) {
                intact = recover(segment, reader);
            } else {
                disk.delete(name(segment));
            }
        }
        end = (last + 1) << OFFSET_BITS;
        durable = end;
    }

    /** All from the first bad record on is dropped. That leaves an old disk, which the restart rule makes safe. */
    private boolean recover(long segment, Reader reader) {
        byte[] content = requireNonNull(disk.read(name(segment)));
        Decoder in = new Decoder(content);
        if (Format.LOG.readHeader(in, name(segment))) {
            long position = (segment << OFFSET_BITS) + content.length - in.remaining();
            for (Decoder record = in.checked(); record != null; record = in.checked()) {
                reader.accept(record.count(), position, record);
                position = (segment << OFFSET_BITS) + content.length - in.remaining();
            }
        }
        // What was read may be only in the page cache, and is about to be counted as durable.
        Disk.File recovered = disk.open(name(segment));
        if (in.remaining() > 0) {
            LOG.warn(
                    "{} ends in {} torn or damaged bytes; peers will supply what they held",
                    name(segment),
                    in.remaining());
            recovered.truncate(content.length - in.remaining());
        }
        recovered.sync();
        recovered.close();
        return in.remaining() == 0;
    }

    /** Appends a record that starts with its shard's number, and returns the position after it. */
    synchronized long append(Encoder record) {
        if (offsetOf(end) >= segmentBytes) {
            end = (segmentOf(end) + 1) << OFFSET_BITS;
        }
        if (offsetOf(end) == 0) {
            unwritten.add(new Run(end, takeBuffer().raw(Format.LOG.header())));
        } else if (unwritten.isEmpty()) {
            unwritten.add(new Run(end, takeBuffer()));
        }
        Run run = unwritten.getLast();
        end = run.position + run.bytes.checked(record).size();
        if (!writing) {
            writing = true;
            writer.execute(this::write);
        }
        return end;
    }

    private Encoder takeBuffer() {
        Encoder buffer = spare == null ? new Encoder() : spare.clear();
        spare = null;
        return buffer;
    }

    boolean isDurable(long position) {
        return position <= durable;
    }

    synchronized void whenDurable(long position, Executor loop, Runnable task) {
        if (isDurable(position)) {
            loop.execute(task);
        } else {
            waiters.add(new Waiter(position, loop, task));
        }
    }

    synchronized long end() {
        return end;
    }

    long segmentsSince(long position) {
        return segmentOf(end()) - segmentOf(position);
    }

    /** Keeps a shard's records from this position on. */
    synchronized void keep(int shard, long position) {
        neededFrom.put(shard, position);
    }

    synchronized void release(int shard) {
        neededFrom.remove(shard);
    }

    /** Deletes the segments that no shard needs. It blocks. */
    void trim() {
        long keepFrom;
        synchronized (this) {
            keepFrom = neededFrom.values().stream().reduce(durable, Math::min);
        }
        segments().stream()
                .filter(segment -> segment < segmentOf(keepFrom))
                .forEach(segment -> disk.delete(name(segment)));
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
            Disk.File target = fileOf(segmentOf(run.position));
            target.write(offsetOf(run.position), run.bytes.array(), run.bytes.size());
            target.sync();
        }
        List<Waiter> done = new ArrayList<>();
        synchronized (this) {
            durable = upTo;
            spare = runs.getFirst().bytes;
            waiters.removeIf(waiter -> waiter.position <= upTo && done.add(waiter));
            writing = !unwritten.isEmpty();
            if (writing) {
                writer.execute(this::write);
            }
        }
        done.forEach(waiter -> waiter.loop.execute(waiter.task));
    }

    private Disk.File fileOf(long segment) {
        if (file == null || segment != fileSegment) {
            if (file != null) {
                file.close();
            }
            file = disk.open(name(segment));
            fileSegment = segment;
        }
        return file;
    }

    private List<Long> segments() {
        return disk.list(FOLDER).stream().map(Long::valueOf).sorted().toList();
    }

    private static String name(long segment) {
        return FOLDER + '/' + segment;
    }

    private static long segmentOf(long position) {
        return position >>> OFFSET_BITS;
    }

    private static long offsetOf(long position) {
        return position & ((1L << OFFSET_BITS) - 1);
    }
}

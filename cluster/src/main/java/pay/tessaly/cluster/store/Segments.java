package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;

/**
 * The files of the write-ahead log. A position is a segment's number times 2^32, plus an offset in it.
 *
 * <p>A segment that nobody needs is renamed and written over, since syncing a file that doesn't grow takes half the
 * time. Its old records don't count, because checksums are salted with the segment's number. Its length says nothing
 * either, so each segment starts by saying where the one before it ended. Until there are such files, a
 * quiet log grows its file by many zeros at once, which read as the end.
 */
final class Segments {
    private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
    private static final String FOLDER = "log";
    private static final int OFFSET_BITS = 32;
    private static final int MAX_SPARE = 4;
    private static final long NOTHING = -1;
    private static final int PAGE_BYTES = 4096;
    private static final int MAX_PADDING_BYTES = 16 * PAGE_BYTES;
    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    /** Takes the records that were found at start. */
    interface Reader {
        void accept(int shard, long position, Decoder record);
    }

    private final Disk disk;
    private final int paddingBytes;
    private final ArrayDeque<Long> onDisk = new ArrayDeque<>();
    private Disk.@Nullable File current;
    private long currentBytes;

    Segments(Disk disk, int segmentBytes) {
        this.disk = disk;
        paddingBytes = Math.min(MAX_PADDING_BYTES, segmentBytes / 16);
    }

    /**
     * Reads the segments from this number on, and returns the position at which the log ends. All after a damaged
     * record is dropped. That leaves an old disk, which the restart rule makes safe.
     */
    long recover(long fromSegment, Reader reader) {
        long end = 0;
        boolean intact = true;
        for (long segment :
                disk.list(FOLDER).stream().map(Long::valueOf).sorted().toList()) {
            if (intact && segment >= fromSegment) {
                long reached = read(segment, end, reader);
                intact = reached != NOTHING;
                end = intact ? reached : end;
            }
            if (intact) {
                onDisk.add(segment);
            } else {
                LOG.warn("{} is torn or damaged, or follows damage; peers will supply what it held", name(segment));
                disk.delete(name(segment));
            }
        }
        return end;
    }

    private long read(long segment, long previousEnd, Reader reader) {
        byte[] content = requireNonNull(disk.read(name(segment)));
        Decoder in = new Decoder(content);
        Decoder link = Format.LOG.readHeader(in, name(segment)) ? in.checked((int) segment) : null;
        if (link == null || (previousEnd != 0 && link.number() != previousEnd)) {
            return NOTHING;
        }
        // What is read may be only in the page cache, and is about to be counted as durable.
        Disk.File file = disk.open(name(segment));
        file.sync();
        file.close();
        while (true) {
            long position = startOf(segment) + content.length - in.remaining();
            Decoder record = in.checked((int) segment);
            if (record == null) {
                return position;
            }
            reader.accept(record.count(), position, record);
        }
    }

    static void writeStart(long segment, long previousEnd, Encoder out) {
        writeRecord(segment, new Encoder().number(previousEnd), out.raw(Format.LOG.header()));
    }

    static void writeRecord(long segment, Encoder record, Encoder out) {
        out.checked(record, (int) segment);
    }

    /** The highest number in use, or 0. */
    long last() {
        return onDisk.isEmpty() ? 0 : onDisk.getLast();
    }

    /** Starts a segment, in the file of one below {@code neededFrom} if there is one. */
    void start(long segment, long neededFrom) {
        if (current != null) {
            current.close();
        }
        long spare = onDisk.stream().filter(old -> old < neededFrom).count();
        if (spare > MAX_SPARE) {
            disk.delete(name(onDisk.remove()));
        }
        if (spare > 0) {
            disk.rename(name(onDisk.remove()), name(segment));
        }
        current = disk.open(name(segment));
        currentBytes = current.size();
        onDisk.add(segment);
    }

    /** Writes to the latest segment, and syncs it. */
    void write(long position, Encoder bytes) {
        Disk.File file = requireNonNull(current);
        file.write(offsetOf(position), bytes.array(), bytes.size());
        long end = offsetOf(position) + bytes.size();
        // A busy log's writes would use up the padding at once, and so only be written twice.
        if (end > currentBytes && bytes.size() < PAGE_BYTES) {
            currentBytes = end + paddingBytes;
            pad(file, end, currentBytes);
        }
        file.sync();
    }

    /** A page at a time, because Linux caches a large write as one piece, and each later sync would handle all of it. */
    private static void pad(Disk.File file, long from, long to) {
        for (long offset = from; offset < to; offset += PAGE_BYTES) {
            file.write(offset, ZEROS, (int) Math.min(PAGE_BYTES, to - offset));
        }
    }

    private static String name(long segment) {
        return FOLDER + '/' + segment;
    }

    static long startOf(long segment) {
        return segment << OFFSET_BITS;
    }

    static long segmentOf(long position) {
        return position >>> OFFSET_BITS;
    }

    static long offsetOf(long position) {
        return position - startOf(segmentOf(position));
    }
}

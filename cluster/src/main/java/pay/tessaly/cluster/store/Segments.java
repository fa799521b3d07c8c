package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;

/**
 * The files of the write-ahead log. A position is a segment's number times 2^32, plus an offset in it.
 *
 * <p>A segment that nobody needs is renamed and written over, since syncing a file that doesn't grow takes half the
 * time. Its old records don't count, because checksums are salted with their position. Its length says nothing
 * either, so each segment starts by saying where the one before it ended. Until there are such files, a
 * quiet log grows its file by many zeros at once, which read as the end.
 */
final class Segments {
    private static final String FOLDER = "log";
    private static final Pattern NUMBER = Pattern.compile("0|[1-9][0-9]{0,8}");
    private static final int OFFSET_BITS = 32;

    /** Shards checkpoint after up to so many, and may free them all at once. Each that is deleted comes back as a file that grows. */
    private static final int MAX_SPARE = 14;

    private static final int PAGE_BYTES = 4096;
    private static final int MAX_PADDING_BYTES = 16 * PAGE_BYTES;
    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    private final Disk disk;
    private final int segmentBytes;
    private final int paddingBytes;
    private final ArrayDeque<Long> onDisk = new ArrayDeque<>();
    private Disk.@Nullable File current;
    private @Nullable LogSeal seal;
    private long currentBytes;
    private volatile int files;

    /** The segments that were read from the first damage on, and whether what they lost is still missing. */
    private List<Long> damaged = List.of();

    private BooleanSupplier isUnrepaired = () -> false;

    Segments(Disk disk, int segmentBytes) {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        paddingBytes = Math.min(MAX_PADDING_BYTES, segmentBytes / 16);
        onDisk.addAll(list(disk));
        files = onDisk.size();
    }

    static List<Long> list(Disk disk) {
        return numbersIn(disk, FOLDER);
    }

    /** Other names aren't the node's, such as the {@code lost+found} of a volume that is mounted there. */
    static List<Long> numbersIn(Disk disk, String folder) {
        return disk.list(folder).stream()
                .filter(NUMBER.asMatchPredicate())
                .map(Long::valueOf)
                .sorted()
                .toList();
    }

    /** The files from here on are never reused. They hold entries behind a gap, so an operator may need them. */
    void markDamaged(long position, BooleanSupplier stillUnrepaired) {
        damaged = onDisk.stream()
                .filter(segment -> segment >= segmentOf(position))
                .toList();
        isUnrepaired = stillUnrepaired;
    }

    int segmentBytes() {
        return segmentBytes;
    }

    /** About how much of the disk they take. For any thread. */
    long bytes() {
        return (long) files * segmentBytes;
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
        retireDamaged(neededFrom);
        long spare = onDisk.stream().filter(old -> old < neededFrom).count();
        if (spare > MAX_SPARE) {
            disk.delete(name(onDisk.remove()));
        }
        if (spare > 0) {
            disk.rename(name(onDisk.remove()), name(segment));
        }
        current = disk.open(name(segment));
        seal = seal == null ? new LogSeal(disk) : seal;
        seal.renew(name(segment));
        currentBytes = current.size();
        onDisk.add(segment);
        files = onDisk.size();
    }

    private void retireDamaged(long neededFrom) {
        long below = damaged.isEmpty() ? 0 : Math.min(neededFrom, damaged.getLast() + 1);
        while (!onDisk.isEmpty() && onDisk.getFirst() < below) {
            long old = onDisk.remove();
            if (damaged.contains(old) && isUnrepaired.getAsBoolean()) {
                disk.rename(name(old), Storage.SET_ASIDE + "/log-" + old);
            } else {
                disk.delete(name(old));
            }
        }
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

    static String name(long segment) {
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

package pay.tessaly.cluster.store;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.LongAdder;
import pay.tessaly.cluster.host.Disk;

/**
 * Keeps the filters of a node's indexes in the process's own memory. Every new id is looked up in them on an event loop. The
 * kernel drops a mapped page whenever other files are busier, and the loop would then wait for the disk. A filter that finds no
 * room is mapped all the same, because a slow node is better than one that the kernel kills. It is for any thread.
 */
public final class FilterMemory {
    /** Why a look-up may have waited for the disk, though the run lacks its key. */
    public enum Miss {
        FALSE_POSITIVE,
        NOT_IN_MEMORY
    }

    /** The lines of one run's filter. */
    record Filter(MemorySegment lines, boolean isHeld) {}

    private final long roomBytes;
    private final LongAdder falsePositives = new LongAdder();
    private final LongAdder notInMemory = new LongAdder();
    private final LongAdder paddedKeys = new LongAdder();
    private long heldBytes;
    private long mappedBytes;

    FilterMemory(long roomBytes) {
        this.roomBytes = roomBytes;
    }

    /** It may be used until the file is closed, which must go with {@link #release}. */
    Filter open(Disk.File file, long position, long length) {
        boolean isHeld = reserve(length);
        return new Filter(isHeld ? file.load(position, length) : file.map(position, length), isHeld);
    }

    private synchronized boolean reserve(long length) {
        boolean fits = length <= roomBytes - heldBytes;
        heldBytes += fits ? length : 0;
        mappedBytes += fits ? 0 : length;
        return fits;
    }

    synchronized void release(Filter filter) {
        heldBytes -= filter.isHeld ? filter.lines.byteSize() : 0;
        mappedBytes -= filter.isHeld ? 0 : filter.lines.byteSize();
    }

    void count(Miss miss) {
        counterOf(miss).increment();
    }

    public long misses(Miss miss) {
        return counterOf(miss).sum();
    }

    private LongAdder counterOf(Miss miss) {
        return miss == Miss.FALSE_POSITIVE ? falsePositives : notInMemory;
    }

    void countPadding(long keys) {
        paddedKeys.add(keys);
    }

    /** See {@link IndexPadding}. */
    public long paddedKeys() {
        return paddedKeys.sum();
    }

    /** Of all filters, whether they found room or not. */
    public synchronized long bytes() {
        return heldBytes + mappedBytes;
    }

    public long roomBytes() {
        return roomBytes;
    }
}

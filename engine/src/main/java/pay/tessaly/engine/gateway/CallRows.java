package pay.tessaly.engine.gateway;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * Rows of bytes in a {@link Slab}, so the collector has nothing to trace. Those with one key lie side by side, and a look-up of any
 * waits for memory only twice. A row is named by its offset, which is good until the next {@link #add} or {@link #remove}.
 *
 * <pre>
 * block   capacity | bytes used | rows | 0
 * row     length | mark | contents
 * </pre>
 */
final class CallRows {
    static final int NONE = -1;

    private static final int USED = Integer.BYTES;
    private static final int FIRST_ROW = 2 * Integer.BYTES;
    private static final int MARK = Integer.BYTES;
    private static final int CONTENTS = MARK + 1;
    private static final int CACHE_LINE_BYTES = 64;

    /** Says which blocks are old enough to be looked at. */
    interface Ages {
        long leastMs(int key);
    }

    private final Slab slab = new Slab();

    /** Each block's offset, above the low half of its time. */
    private final Int2LongOpenHashMap blocks = new Int2LongOpenHashMap();

    /** Only keeps the compiler from dropping the reads of {@link #first}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    CallRows() {
        blocks.defaultReturnValue(NONE);
    }

    boolean isEmpty() {
        return blocks.isEmpty();
    }

    IntList keys() {
        return new IntArrayList(blocks.keySet());
    }

    /** Each row says where the next starts, so the whole block is first read at once, where the cache misses overlap. */
    int first(int key) {
        int block = blockIn(blocks.get(key));
        if (block == NONE) {
            return NONE;
        }
        byte[] bytes = slab.array();
        int sum = bytes[block + CACHE_LINE_BYTES] + bytes[block + 2 * CACHE_LINE_BYTES];
        for (int at = block + intAt(block + USED); at > block; at -= CACHE_LINE_BYTES) {
            sum += bytes[at];
        }
        prefetched = sum;
        return block + FIRST_ROW;
    }

    int next(int row) {
        int next = row + intAt(row);
        return intAt(next) == 0 ? NONE : next;
    }

    /** The one part of a row that can change. */
    byte mark(int row) {
        return slab.array()[row + MARK];
    }

    void setMark(int row, byte mark) {
        slab.array()[row + MARK] = mark;
    }

    Decoder contents(int row) {
        return new Decoder(slab.array(), row + CONTENTS, row + intAt(row));
    }

    /** @param timeMs becomes the block's time if this is its first row */
    void add(int key, long timeMs, byte mark, Encoder contents) {
        int length = CONTENTS + contents.size();
        long found = blocks.get(key);
        int block = blockIn(found);
        int used = block == NONE ? FIRST_ROW : intAt(block + USED);
        if (block == NONE || used + length + Integer.BYTES > intAt(block)) {
            block = move(block, used, Slab.blockBytesFor(used + length + Integer.BYTES));
            blocks.put(key, entry(block, found == NONE ? timeMs : found));
        }
        byte[] bytes = slab.array();
        BigEndian.putInt(bytes, block + USED, used + length);
        BigEndian.putInt(bytes, block + used, length);
        setMark(block + used, mark);
        System.arraycopy(contents.array(), 0, bytes, block + used + CONTENTS, contents.size());
        BigEndian.putInt(bytes, block + used + length, 0);
    }

    private int move(int from, int used, int capacity) {
        int to = slab.allocate(capacity);
        if (from != NONE) {
            System.arraycopy(slab.array(), from, slab.array(), to, used);
            slab.free(from, intAt(from));
        }
        BigEndian.putInt(slab.array(), to, capacity);
        return to;
    }

    /** Returns the row that followed it, at its new offset. */
    int remove(int key, int row) {
        int block = blockIn(blocks.get(key));
        int length = intAt(row);
        int used = intAt(block + USED) - length;
        if (used == FIRST_ROW) {
            blocks.remove(key);
            slab.free(block, intAt(block));
            return NONE;
        }
        System.arraycopy(slab.array(), row + length, slab.array(), row, block + used + Integer.BYTES - row);
        BigEndian.putInt(slab.array(), block + USED, used);
        return intAt(row) == 0 ? NONE : row;
    }

    /** The keys of the blocks whose time is long enough ago, oldest first. It reads no block. */
    IntList keysOlderThan(Ages ages, long nowMs) {
        LongArrayList old = new LongArrayList();
        for (Int2LongMap.Entry each : Int2LongMaps.fastIterable(blocks)) {
            int ageMs = (int) nowMs - (int) each.getLongValue();
            if (ageMs >= ages.leastMs(each.getIntKey())) {
                old.add((long) -ageMs << Integer.SIZE | Integer.toUnsignedLong(each.getIntKey()));
            }
        }
        return IntArrayList.toList(old.longStream().sorted().mapToInt(each -> (int) each));
    }

    void setTime(int key, long timeMs) {
        int block = blockIn(blocks.get(key));
        if (block != NONE) {
            blocks.put(key, entry(block, timeMs));
        }
    }

    private static long entry(int block, long timeMs) {
        return (long) block << Integer.SIZE | Integer.toUnsignedLong((int) timeMs);
    }

    private static int blockIn(long entry) {
        return (int) (entry >> Integer.SIZE);
    }

    private int intAt(int offset) {
        return BigEndian.getInt(slab.array(), offset);
    }
}

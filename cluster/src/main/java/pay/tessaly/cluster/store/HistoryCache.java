package pay.tessaly.cluster.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of a history's file that are read again and again. Funds that fall due together were sold within seconds of each other, but in no order, so
 * reading ahead doesn't serve them. A block is fetched at its second read, so scattered reads cost no more than without it. Buffers are used again.
 */
final class HistoryCache {
    static final int BLOCK_BYTES = 16 << 10;
    private static final int SLOTS = 256;
    private static final int CACHE_LINE_BYTES = 64;

    private static final class Slot {
        long missed = -1;
        long block = -1;
        byte[] bytes = {};
    }

    private final HistoryFile stored;
    private @Nullable Slot[] slots = {};
    private boolean wasRead;

    /** Only keeps the compiler from dropping the reads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    HistoryCache(HistoryFile stored) {
        this.stored = stored;
    }

    /** A copy of the record at a position, which has yet to be checked. It is empty unless a block here has it whole. */
    byte[] recordAt(long position, long writtenEnd) {
        long block = position / BLOCK_BYTES;
        int from = (int) (position % BLOCK_BYTES);
        byte[] bytes = (block + 1) * BLOCK_BYTES <= writtenEnd ? find(block) : null;
        int end = bytes == null ? Frames.NONE : Frames.end(bytes, from, BLOCK_BYTES);
        return bytes == null || end == Frames.NONE
                ? new byte[0]
                : stored.toPlain(Arrays.copyOfRange(bytes, from, end), position);
    }

    /** Brings those of these records that it has into the processor's cache. */
    void prefetch(long[] positions) {
        int sum = 0;
        for (int each = 0; each < positions.length && slots.length > 0; each++) {
            Slot slot = slots[(int) (positions[each] / BLOCK_BYTES % SLOTS)];
            int from = (int) (positions[each] % BLOCK_BYTES);
            if (slot != null && slot.block == positions[each] / BLOCK_BYTES) {
                sum += slot.bytes[from] + slot.bytes[Math.min(from + CACHE_LINE_BYTES, BLOCK_BYTES - 1)];
            }
        }
        prefetched = sum;
    }

    private byte @Nullable [] find(long block) {
        slots = slots.length > 0 ? slots : new Slot[SLOTS];
        Slot slot = slots[(int) (block % SLOTS)];
        if (slot == null) {
            slot = new Slot();
            slots[(int) (block % SLOTS)] = slot;
        }
        if (slot.block != block) {
            if (slot.missed != block) {
                slot.missed = block;
                return null;
            }
            byte[] read = stored.readAsStored(block * BLOCK_BYTES, BLOCK_BYTES);
            if (read.length < BLOCK_BYTES) {
                return null;
            }
            slot.bytes = slot.bytes.length > 0 ? slot.bytes : read;
            System.arraycopy(read, 0, slot.bytes, 0, BLOCK_BYTES);
            slot.block = block;
        }
        wasRead = true;
        return slot.bytes;
    }

    /** Frees the blocks, unless one was read since the last call. */
    void dropIfUnread() {
        slots = wasRead ? slots : new Slot[0];
        wasRead = false;
    }
}

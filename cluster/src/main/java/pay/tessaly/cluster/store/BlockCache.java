package pay.tessaly.cluster.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sealed blocks that one reader has lately expanded. Any read expands a whole block, and records that are read together were mostly
 * written together. Buffers are used again, so that the collector needn't copy them.
 */
final class BlockCache {
    private static final int SLOTS = 256;

    /** A block is longer than {@link SegmentDraft#BLOCK_BYTES} by a part of its last record. */
    private static final int SLOT_BYTES = SegmentDraft.BLOCK_BYTES * 9 / 8;

    private final SegmentFolder segments;

    /** By where each starts. */
    private @Nullable Stretch[] slots = {};

    private boolean wasRead;

    BlockCache(SegmentFolder segments) {
        this.segments = segments;
    }

    /** A copy of the record at a position. It is empty unless that starts a record in an intact block. */
    byte[] recordAt(long position) {
        wasRead = true;
        Stretch block = find(position);
        byte[] records = block.records();
        if (records == null || !block.startsRecord(position)) {
            return new byte[0];
        }
        int from = (int) (position - block.from());
        return Arrays.copyOfRange(records, from, Frames.end(records, from, records.length));
    }

    private Stretch find(long position) {
        slots = slots.length > 0 ? slots : new Stretch[SLOTS];
        for (int back = 0; back < SLOT_BYTES; back += SegmentDraft.BLOCK_BYTES) {
            Stretch kept = slots[slotOf(position - back)];
            if (kept != null && kept.has(position)) {
                return kept;
            }
        }
        Stretch read = segments.stretchAt(position);
        byte[] records = read.records();
        if (records != null && records.length <= SLOT_BYTES) {
            Stretch old = slots[slotOf(read.from())];
            byte[] buffer = old == null || old.records() == null ? new byte[SLOT_BYTES] : old.records();
            System.arraycopy(records, 0, buffer, 0, records.length);
            slots[slotOf(read.from())] = new Stretch(read.from(), read.to(), buffer);
        }
        return read;
    }

    private static int slotOf(long position) {
        return Math.floorMod(position / SegmentDraft.BLOCK_BYTES, SLOTS);
    }

    /** Frees the blocks, unless one was read since the last call. */
    void dropIfUnread() {
        slots = wasRead ? slots : new Stretch[0];
        wasRead = false;
    }
}

package pay.tessaly.gatewaysimulator.rules;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntPredicate;

/**
 * An open-addressed table from 64-bit hashes to handles, for one thread at a time. It lives outside the heap, so that
 * the heap can stay small and keep reusing the same pages however long a run lasts.
 */
final class HandleTable {
    private static final int SLOT_BYTES = Long.BYTES + Integer.BYTES;
    private static final int FIRST_SLOTS = 64;

    private ByteBuffer table =
            ByteBuffer.allocateDirect(FIRST_SLOTS * SLOT_BYTES).order(ByteOrder.nativeOrder());
    private int size;

    /** The hash's handle, or 0. */
    int get(long hash) {
        return table.getInt(find(hash) + Long.BYTES);
    }

    /** The handle must not be 0, which marks a free slot. */
    void put(long hash, int handle) {
        int at = find(hash);
        boolean added = table.getInt(at + Long.BYTES) == 0;
        table.putLong(at, hash).putInt(at + Long.BYTES, handle);
        if (added && ++size > slots() / 5 * 4) {
            rebuild(slots() / 2 * 3, _ -> true);
        }
    }

    boolean isEmpty() {
        return size == 0;
    }

    void retain(IntPredicate isKept) {
        rebuild(slots(), isKept);
    }

    private void rebuild(int slots, IntPredicate isKept) {
        ByteBuffer old = table;
        table = ByteBuffer.allocateDirect(slots * SLOT_BYTES).order(ByteOrder.nativeOrder());
        size = 0;
        for (int at = 0; at < old.capacity(); at += SLOT_BYTES) {
            if (old.getInt(at + Long.BYTES) != 0 && isKept.test(old.getInt(at + Long.BYTES))) {
                put(old.getLong(at), old.getInt(at + Long.BYTES));
            }
        }
    }

    private int find(long hash) {
        int at = (int) Math.unsignedMultiplyHigh(hash, slots()) * SLOT_BYTES;
        while (table.getInt(at + Long.BYTES) != 0 && table.getLong(at) != hash) {
            at = at + SLOT_BYTES == table.capacity() ? 0 : at + SLOT_BYTES;
        }
        return at;
    }

    private int slots() {
        return table.capacity() / SLOT_BYTES;
    }

    void save(DataOutput out) throws IOException {
        out.writeInt(size);
        for (int at = 0; at < table.capacity(); at += SLOT_BYTES) {
            if (table.getInt(at + Long.BYTES) != 0) {
                out.writeLong(table.getLong(at));
                out.writeInt(table.getInt(at + Long.BYTES));
            }
        }
    }

    void load(DataInput in) throws IOException {
        for (int left = in.readInt(); left > 0; left--) {
            put(in.readLong(), in.readInt());
        }
    }
}

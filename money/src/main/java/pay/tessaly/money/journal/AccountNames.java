package pay.tessaly.money.journal;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;

/**
 * Numbers the names of accounts in the order in which they are added. A name is the binary form of a seller and a currency, as
 * it lies in an entry. So no name starts with another.
 */
final class AccountNames {
    static final int ABSENT = -1;

    // A slot of the table, which has open addressing. Its words lie side by side, so they cost one cache miss.
    private static final int ROW_PLUS_ONE = 0;
    private static final int HASH = 1;
    private static final int NAME_START = 2;
    private static final int WORDS = 3;

    private static final int LEAST_SLOTS = 16;

    private final IntArrayList ends = IntArrayList.of(0);
    private Encoder names = new Encoder();
    private int[] slots = new int[WORDS * LEAST_SLOTS];
    private int slotCount = LEAST_SLOTS;

    static Text of(String seller, String currency) {
        Encoder name = new Encoder(seller.length() + currency.length() + 2)
                .text(seller)
                .text(currency);
        return new Text(name.array(), 0, name.size());
    }

    static int hash(Text name) {
        return (int) ByteHash.of(name, 0);
    }

    int size() {
        return ends.size() - 1;
    }

    Text get(int row) {
        return new Text(names.array(), ends.getInt(row), ends.getInt(row + 1) - ends.getInt(row));
    }

    int rowOf(Text name) {
        int hash = hash(name);
        int slot = seek(home(hash), hash);
        while (rowIn(slot) != ABSENT && !has(slot, name)) {
            slot = seek(after(slot), hash);
        }
        return rowIn(slot);
    }

    private boolean has(int slot, Text name) {
        int start = slots[slot + NAME_START];
        return rowIn(slot) < size()
                && Arrays.equals(
                        names.array(),
                        start,
                        Math.min(names.size(), start + name.length()),
                        name.bytes(),
                        name.from(),
                        name.from() + name.length());
    }

    /**
     * Replaces each hash by the row that probably has it, and brings its name into the processor's cache. Each step is made for all the
     * hashes, with nothing that waits for its result, so that the misses overlap. The caller must keep the result, or the reads are compiled away.
     */
    int prefetch(int[] hashes) {
        int sum = 0;
        for (int hash : hashes) {
            sum += slots[home(hash)] + slots[after(home(hash)) + NAME_START];
        }
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = seek(home(hashes[i]), hashes[i]);
        }
        for (int i = 0; i < hashes.length; i++) {
            sum += names.array()[slots[hashes[i] + NAME_START]];
            hashes[i] = Math.min(rowIn(hashes[i]), size() - 1);
        }
        return sum;
    }

    /** For a name that it lacks. Returns its row. */
    int add(Text name) {
        if (4L * size() >= 3L * slotCount) {
            rebuild();
        }
        put(size(), hash(name), names.size());
        ends.add(names.raw(name.bytes(), name.from(), name.length()).size());
        return size() - 1;
    }

    /** Forgets the newest rows. None may be added after this, since their slots stay until {@link #trim}. */
    void cutTo(int rows) {
        ends.size(rows + 1);
    }

    /** Frees the room of forgotten rows. */
    void trim() {
        rebuild();
        ends.trim();
        int end = ends.getInt(size());
        names = new Encoder(end + 1).raw(names.array(), 0, end);
    }

    private void rebuild() {
        int[] old = slots;
        slotCount = Math.max(LEAST_SLOTS, size() * 5 / 2);
        slots = new int[WORDS * slotCount];
        for (int slot = 0; slot < old.length; slot += WORDS) {
            int row = old[slot + ROW_PLUS_ONE] - 1;
            if (row != ABSENT && row < size()) {
                put(row, old[slot + HASH], old[slot + NAME_START]);
            }
        }
    }

    private void put(int row, int hash, int nameStart) {
        int slot = home(hash);
        while (rowIn(slot) != ABSENT) {
            slot = after(slot);
        }
        slots[slot + ROW_PLUS_ONE] = row + 1;
        slots[slot + HASH] = hash;
        slots[slot + NAME_START] = nameStart;
    }

    /** The first slot from this one that is free or has the hash. */
    private int seek(int from, int hash) {
        int slot = from;
        while (rowIn(slot) != ABSENT && slots[slot + HASH] != hash) {
            slot = after(slot);
        }
        return slot;
    }

    private int rowIn(int slot) {
        return slots[slot + ROW_PLUS_ONE] - 1;
    }

    private int home(int hash) {
        return WORDS * (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
    }

    private int after(int slot) {
        return slot + WORDS == slots.length ? 0 : slot + WORDS;
    }
}

package pay.tessaly.base;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A map from keys to bytes that is two arrays, however much it holds, so the garbage collector has nothing to trace.
 * Values are appended to one arena, which is rewritten when most of it is dead. They keep the order of their last put.
 *
 * <p>A look-up reads one slot and one record, and each is a cache miss. So the slot of the last key is remembered, for the put or
 * removal that mostly follows.
 */
public final class PackedMap {
    private static final int MIN_COMPACT_BYTES = 1 << 20;

    /** Up to this much may be dead, while that is at most three times what lives. */
    private static final int ROOMY_BYTES = 8 << 20;

    private static final int MIN_SLOTS = 64;

    /** A record is its key's hash or {@link #DEAD}, the length of the rest, and then the key, the rank and the value. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private static final int DEAD = 0;

    /** Each is 0, or has a hash above an offset. A key is in the first slot from its home on, with no free one between. */
    private long[] slots = new long[MIN_SLOTS];

    private int size;
    private Encoder arena = new Encoder();
    private int compactAtBytes = MIN_COMPACT_BYTES;

    /** No rank is lower, so most searches by rank read no record. */
    private long leastRank = Long.MAX_VALUE;

    private @Nullable String lastKey;
    private Text lastText = Text.EMPTY;
    private int lastHash;

    /** Where the last key is, or would go. */
    private int lastSlot;

    public record Entry(String key, Decoder value) {}

    /** The value, which is good until the next put. */
    public @Nullable Decoder get(String key) {
        if (!contains(key)) {
            return null;
        }
        Decoder in = recordAt((int) slots[lastSlot]).skipText();
        in.number();
        return in;
    }

    public boolean contains(String key) {
        return size > 0 && slots[slotOf(key)] != 0;
    }

    /**
     * Returns whether the key is new.
     *
     * @param rank a number that {@link #keysRankedUpTo} can select by
     */
    public boolean put(String key, long rank, Encodable value) {
        int slot = slotOf(key);
        int offset = arena.size();
        lastText.write(arena.fixed32(lastHash).fixed32(0));
        value.write(arena.number(rank));
        leastRank = Math.min(leastRank, rank);
        arena.fixed32At(offset + Integer.BYTES, arena.size() - offset - HEADER_BYTES);
        boolean isNew = slots[slot] == 0;
        if (isNew) {
            size++;
        } else {
            arena.fixed32At((int) slots[slot], DEAD);
        }
        slots[slot] = ((long) lastHash << Integer.SIZE) | offset;
        if (arena.size() >= compactAtBytes || 2 * size > slots.length) {
            compact();
        }
        return isNew;
    }

    /** Returns whether the key was there. */
    public boolean remove(String key) {
        if (!contains(key)) {
            return false;
        }
        arena.fixed32At((int) slots[lastSlot], DEAD);
        int mask = slots.length - 1;
        int free = lastSlot;
        for (int next = (free + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
            if (((next - homeOf((int) (slots[next] >> Integer.SIZE))) & mask) >= ((next - free) & mask)) {
                slots[free] = slots[next];
                free = next;
            }
        }
        slots[free] = 0;
        size--;
        lastKey = null;
        return true;
    }

    public int size() {
        return size;
    }

    @SuppressWarnings("ReferenceEquality")
    private int slotOf(String key) {
        if (key != lastKey) {
            lastKey = key;
            lastText = Text.of(key);
            lastHash = (int) ByteHash.of(lastText, 0) | 1;
            int slot = homeOf(lastHash);
            while (slots[slot] != 0 && !hasLastKey(slots[slot])) {
                slot = (slot + 1) & (slots.length - 1);
            }
            lastSlot = slot;
        }
        return lastSlot;
    }

    private int homeOf(int hash) {
        return hash >>> (Integer.numberOfLeadingZeros(slots.length) + 1);
    }

    private boolean hasLastKey(long slot) {
        return (int) (slot >> Integer.SIZE) == lastHash
                && Text.at(arena.array(), (int) slot + HEADER_BYTES).equals(lastText);
    }

    public List<String> keysRankedUpTo(long rank) {
        List<String> keys = new ArrayList<>();
        if (rank >= leastRank) {
            leastRank = Long.MAX_VALUE;
            forEachRecord(in -> {
                Text key = in.slice();
                long own = in.number();
                leastRank = Math.min(leastRank, own);
                if (own <= rank) {
                    keys.add(key.toString());
                }
            });
        }
        return keys;
    }

    public List<Entry> entries() {
        List<Entry> entries = new ArrayList<>(size());
        forEachRecord(in -> {
            entries.add(new Entry(in.text(), in));
            in.number();
        });
        return entries;
    }

    private Decoder recordAt(int offset) {
        return new Decoder(arena.array(), offset + HEADER_BYTES, endOf(offset));
    }

    private int endOf(int offset) {
        return offset + HEADER_BYTES + BigEndian.getInt(arena.array(), offset + Integer.BYTES);
    }

    /** Rising. Dead records are never read, which would be a cache miss for each. */
    private int[] liveOffsets() {
        int[] offsets = new int[size + 1];
        int found = 0;
        for (long slot : slots) {
            offsets[found] = (int) slot;
            found += slot == 0 ? 0 : 1;
        }
        Arrays.sort(offsets, 0, size);
        return Arrays.copyOf(offsets, size);
    }

    private void forEachRecord(Consumer<Decoder> action) {
        for (int offset : liveOffsets()) {
            action.accept(recordAt(offset));
        }
    }

    /** Moves the live records to the arena's start, and gives them new slots. */
    private void compact() {
        int[] offsets = liveOffsets();
        byte[] old = arena.array();
        slots = new long[Math.max(MIN_SLOTS, Integer.highestOneBit(5 * size))];
        arena.clear();
        for (int offset : offsets) {
            int hash = BigEndian.getInt(old, offset);
            int slot = homeOf(hash);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = ((long) hash << Integer.SIZE) | arena.size();
            arena.raw(old, offset, endOf(offset) - offset);
        }
        lastKey = null;
        int live = arena.size();
        compactAtBytes = Math.max(MIN_COMPACT_BYTES, live + Math.max(live, Math.min(live, ROOMY_BYTES / 3) * 3));
        if (old.length / 4 > compactAtBytes) {
            // After a backlog has drained, its large arena is let go.
            arena = new Encoder().raw(arena);
        }
    }

    /** Each record with its rank first, behind its length. */
    public void write(Encoder out) {
        out.number(size());
        forEachRecord(in -> out.nested(to -> {
            Text key = in.slice();
            key.write(to.number(in.number()));
            in.copyRest(to);
        }));
    }

    /** Fills an empty map. */
    public void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            Decoder record = in.nested();
            long rank = record.number();
            put(record.text(), rank, record::copyRest);
        }
    }
}

package pay.tessaly.base;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map from keys to bytes that has a few objects for each {@linkplain PackedBlock block} of records, so the garbage collector has
 * little to trace. A record is its rank, its key and its value, and records keep the order of their last put.
 *
 * <p>No change copies more than a block, and the binary form shares the blocks. So neither needs the time or the memory for a copy
 * of the whole map.
 *
 * <p>A look-up reads one slot and one record, and each is a cache miss. So the slot of the last key is remembered, for the put or
 * removal that mostly follows.
 */
public final class PackedMap {
    private static final int FULL_BLOCK_BYTES = 128 << 10;

    /** Most blocks soon die whole. Only once this much is dead is a block rewritten, when a third of it is. */
    private static final int ROOMY_BYTES = 2 << 20;

    private static final int MIN_SLOTS = 64;

    /** Where slots find a block, which is replaced at each change. */
    private static final class Shelf {
        final int id;
        PackedBlock block;
        /** No rank in it is lower, so most searches by rank read no record. */
        long leastRank = Long.MAX_VALUE;

        Shelf(int id, PackedBlock block) {
            this.id = id;
            this.block = block;
        }
    }

    /**
     * Each is 0, or has a hash above a place, which stands for a shelf's id and a record's number. A key is in the first slot from its
     * home on, with no free one between.
     */
    private long[] slots = new long[MIN_SLOTS];

    private final List<@Nullable Shelf> byId = new ArrayList<>();
    private final IntArrayList freeIds = new IntArrayList();
    private final Set<Shelf> inOrder = new LinkedHashSet<>();

    /** The last block lies in these two until it is sealed, and is the only one that must not be kept. */
    private final Encoder newest = new Encoder();

    private final int[] newestStarts = new int[PackedBlock.MAX_RECORDS + 1];
    private @Nullable Shelf unsealed;

    private int size;
    private long deadBytes;

    private @Nullable String lastKey;
    private Text lastText = Text.EMPTY;
    private int lastHash;

    /** Where the last key is, or would go. */
    private int lastSlot;

    /** Only keeps the compiler from dropping the reads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    public record Entry(String key, Decoder value) {}

    /** The value, which is good until the next put. */
    public @Nullable Decoder get(String key) {
        return contains(key) ? afterRank((int) slots[lastSlot]).skipText() : null;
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
        long old = slots[slot];
        slots[slot] = ((long) lastHash << Integer.SIZE) | append(rank, value);
        if (old != 0) {
            kill((int) old);
        } else if (2 * ++size > slots.length) {
            resizeSlots();
        }
        return old == 0;
    }

    /** Returns the place of the last key's new record. */
    private int append(long rank, Encodable value) {
        if (unsealed == null) {
            unsealed = addShelf();
        }
        Shelf shelf = unsealed;
        PackedBlock block = shelf.block;
        int number = Long.bitCount(block.stored());
        int start = newest.size();
        lastText.write(newest.number(rank));
        value.write(newest);
        newestStarts[number + 1] = newest.insertLength(start).size();
        shelf.block = new PackedBlock(
                newest.array(),
                newestStarts,
                block.stored() | 1L << number,
                block.live() | 1L << number,
                block.liveBytes() + newest.size() - start);
        shelf.leastRank = Math.min(shelf.leastRank, rank);
        if (number + 1 == PackedBlock.MAX_RECORDS || newest.size() >= FULL_BLOCK_BYTES) {
            seal();
        }
        return shelf.id * PackedBlock.MAX_RECORDS + number;
    }

    private Shelf addShelf() {
        if (freeIds.isEmpty()) {
            freeIds.add(byId.size());
            byId.add(null);
        }
        Shelf shelf = new Shelf(freeIds.popInt(), new PackedBlock(newest.clear().array(), newestStarts, 0, 0, 0));
        byId.set(shelf.id, shelf);
        inOrder.add(shelf);
        return shelf;
    }

    private void seal() {
        if (unsealed != null) {
            replace(unsealed, unsealed.block.compacted());
            unsealed = null;
        }
    }

    private void replace(Shelf shelf, PackedBlock block) {
        deadBytes += block.deadBytes() - shelf.block.deadBytes();
        shelf.block = block;
    }

    private void kill(int place) {
        Shelf shelf = shelfOf(place);
        replace(shelf, shelf.block.without(place % PackedBlock.MAX_RECORDS));
        PackedBlock block = shelf.block;
        if (block.live() == 0) {
            deadBytes -= block.deadBytes();
            byId.set(shelf.id, null);
            freeIds.add(shelf.id);
            inOrder.remove(shelf);
            unsealed = shelf.equals(unsealed) ? null : unsealed;
        } else if (deadBytes > ROOMY_BYTES && 2 * block.deadBytes() > block.liveBytes() && !shelf.equals(unsealed)) {
            replace(shelf, block.compacted());
        }
    }

    /** Returns whether the key was there. */
    public boolean remove(String key) {
        if (!contains(key)) {
            return false;
        }
        kill((int) slots[lastSlot]);
        int mask = slots.length - 1;
        int free = lastSlot;
        for (int next = (free + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
            if (((next - homeOf(slots[next])) & mask) >= ((next - free) & mask)) {
                slots[free] = slots[next];
                free = next;
            }
        }
        slots[free] = 0;
        lastKey = null;
        if (16 * --size < slots.length && slots.length > MIN_SLOTS) {
            resizeSlots();
        }
        return true;
    }

    /**
     * Brings these keys' records into the processor's cache. One look-up is five misses in a row. Here each step is made for all the keys,
     * with nothing that waits for its result, so that their misses overlap.
     */
    public void prefetch(List<Text> keys) {
        int[] places = new int[keys.size()];
        for (int each = 0; each < places.length; each++) {
            places[each] = hashOf(keys.get(each));
        }
        long sum = 0;
        for (int hash : places) {
            sum += slots[homeOf((long) hash << Integer.SIZE)];
        }
        int found = 0;
        for (int hash : places) {
            int slot = homeOf((long) hash << Integer.SIZE);
            while (slots[slot] != 0 && (int) (slots[slot] >> Integer.SIZE) != hash) {
                slot = (slot + 1) & (slots.length - 1);
            }
            if (slots[slot] != 0) {
                places[found++] = (int) slots[slot];
            }
        }
        for (int each = 0; each < found; each++) {
            sum += shelfOf(places[each]).block.lengthOf(places[each] % PackedBlock.MAX_RECORDS);
        }
        for (int each = 0; each < found; each++) {
            sum += shelfOf(places[each]).block.touch(places[each] % PackedBlock.MAX_RECORDS);
        }
        prefetched = sum;
    }

    private static int hashOf(Text key) {
        return (int) ByteHash.of(key, 0) | 1;
    }

    public int size() {
        return size;
    }

    /** What its blocks take, with their dead records. */
    long blockBytes() {
        return deadBytes
                + inOrder.stream().mapToLong(each -> each.block.liveBytes()).sum();
    }

    @SuppressWarnings("ReferenceEquality")
    private int slotOf(String key) {
        if (key != lastKey) {
            lastKey = key;
            lastText = Text.of(key);
            lastHash = hashOf(lastText);
            int slot = homeOf((long) lastHash << Integer.SIZE);
            while (slots[slot] != 0 && !hasLastKey(slots[slot])) {
                slot = (slot + 1) & (slots.length - 1);
            }
            lastSlot = slot;
        }
        return lastSlot;
    }

    private int homeOf(long slot) {
        return (int) (slot >>> (Long.numberOfLeadingZeros(slots.length) + 1));
    }

    private boolean hasLastKey(long slot) {
        return (int) (slot >> Integer.SIZE) == lastHash
                && afterRank((int) slot).slice().equals(lastText);
    }

    private void resizeSlots() {
        long[] old = slots;
        slots = new long[Math.max(MIN_SLOTS, Integer.highestOneBit(5 * size))];
        for (long taken : old) {
            if (taken != 0) {
                int slot = homeOf(taken);
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                slots[slot] = taken;
            }
        }
        lastKey = null;
    }

    private Shelf shelfOf(int place) {
        return requireNonNull(byId.get(place / PackedBlock.MAX_RECORDS));
    }

    private Decoder afterRank(int place) {
        Decoder in = shelfOf(place).block.record(place % PackedBlock.MAX_RECORDS);
        in.number();
        return in;
    }

    public List<String> keysRankedUpTo(long rank) {
        List<String> keys = new ArrayList<>();
        for (Shelf shelf : inOrder) {
            if (rank >= shelf.leastRank) {
                shelf.leastRank = Long.MAX_VALUE;
                shelf.block.numbers().mapToObj(shelf.block::record).forEach(in -> {
                    long own = in.number();
                    shelf.leastRank = Math.min(shelf.leastRank, own);
                    if (own <= rank) {
                        keys.add(in.text());
                    }
                });
            }
        }
        return keys;
    }

    /** Those that it has now, whatever changes while they are read. */
    public Stream<Entry> entries() {
        return blocks().stream()
                .flatMap(block -> block.numbers().mapToObj(block::record))
                .map(in -> {
                    in.number();
                    return new Entry(in.text(), in);
                });
    }

    private List<PackedBlock> blocks() {
        seal();
        return inOrder.stream().map(shelf -> shelf.block).toList();
    }

    /** Each record behind its length. */
    public void write(Encoder out) {
        out.number(size);
        blocks().forEach(block -> out.share(block.liveBytes(), block));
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

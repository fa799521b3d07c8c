package pay.tessaly.base;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A map from keys to bytes that is three arrays, however much it holds, so the garbage collector has nothing to trace.
 * Values are appended to one arena, which is rewritten when most of it is dead. They keep the order of their last put.
 */
public final class PackedMap {
    private static final int MIN_COMPACT_BYTES = 1 << 20;
    private static final int ABSENT = -1;

    /** Offsets by the hashes of their keys. A record is a live flag, then the rest as {@link Encoder#bytes}. */
    private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap();

    private final Encoder record = new Encoder();
    private Encoder arena = new Encoder();
    private Encoder spare = new Encoder();
    private int compactAtBytes = MIN_COMPACT_BYTES;

    public record Entry(String key, Decoder value) {}

    public PackedMap() {
        offsets.defaultReturnValue(ABSENT);
    }

    /** The value, which is good until the next put. */
    public @Nullable Decoder get(String key) {
        return valueAt(offsets.get(HashRange.hash(key)), key);
    }

    /**
     * Returns false, and stores nothing, if another key has the same 64-bit hash.
     *
     * @param rank a number that {@link #keysRankedUpTo} can select by
     */
    public boolean put(String key, long rank, Encodable value) {
        long hash = HashRange.hash(key);
        int before = offsets.put(hash, arena.size());
        if (before != ABSENT) {
            if (valueAt(before, key) == null) {
                offsets.put(hash, before);
                return false;
            }
            arena.array()[before] = 0;
        }
        value.write(record.clear().number(rank).text(key));
        arena.flag(true).bytes(record);
        if (arena.size() >= compactAtBytes) {
            compact();
        }
        return true;
    }

    public void remove(String key) {
        long hash = HashRange.hash(key);
        int offset = offsets.get(hash);
        if (valueAt(offset, key) != null) {
            arena.array()[offset] = 0;
            offsets.remove(hash);
        }
    }

    public int size() {
        return offsets.size();
    }

    public List<String> keysRankedUpTo(long rank) {
        List<String> keys = new ArrayList<>();
        forEachRecord(in -> {
            if (in.number() <= rank) {
                keys.add(in.text());
            }
        });
        return keys;
    }

    public List<Entry> entries() {
        List<Entry> entries = new ArrayList<>(size());
        forEachRecord(in -> entries.add(new Entry(keyOf(in), in)));
        return entries;
    }

    private @Nullable Decoder valueAt(int offset, String key) {
        if (offset == ABSENT) {
            return null;
        }
        Decoder in = new Decoder(arena.array(), offset + 1, arena.size()).nested();
        in.number();
        return in.takeTextEquals(key) ? in : null;
    }

    private static String keyOf(Decoder record) {
        record.number();
        return record.text();
    }

    private void forEachRecord(Consumer<Decoder> action) {
        for (Decoder in = new Decoder(arena.array(), 0, arena.size()); in.remaining() > 0; ) {
            boolean live = in.flag();
            Decoder each = in.nested();
            if (live) {
                action.accept(each);
            }
        }
    }

    private void compact() {
        Encoder fresh = spare.clear();
        forEachRecord(in -> adopt(in, fresh));
        compactAtBytes = Math.max(MIN_COMPACT_BYTES, 2 * fresh.size());
        // After a backlog has drained, its large arena is let go.
        spare = arena.array().length / 4 > compactAtBytes ? new Encoder() : arena;
        arena = fresh;
    }

    private void adopt(Decoder in, Encoder into) {
        offsets.put(HashRange.hash(keyOf(in.fork())), into.size());
        in.copyRest(into.flag(true).number(in.remaining()));
    }

    public void write(Encoder out) {
        out.number(size());
        forEachRecord(in -> in.copyRest(out.number(in.remaining())));
    }

    /** Fills an empty map. */
    public void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            adopt(in.nested(), arena);
        }
    }
}

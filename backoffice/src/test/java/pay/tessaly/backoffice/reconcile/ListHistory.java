package pay.tessaly.backoffice.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.ShardHistory;

/** A history in memory, whose positions count its records from 1. */
public final class ListHistory implements ShardHistory {
    private record Kept(int kind, String key, byte[] bytes) {}

    private final List<Kept> records = new ArrayList<>();
    private final Map<String, Long> positions = new HashMap<>();

    @Override
    public long append(int kind, String key, Encodable value) {
        positions.put(key, end());
        records.add(new Kept(kind, key, value.toBytes()));
        return records.size();
    }

    @Override
    public @Nullable Item find(String key) {
        Long position = positions.get(key);
        return position == null ? null : read(position);
    }

    @Override
    public Item read(long position) {
        Kept kept = records.get((int) position - 1);
        return new Item(position, position + 1, kept.kind, kept.key, new Decoder(kept.bytes));
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        long position = Math.max(1, from);
        while (position < end() && visitor.test(read(position))) {
            position++;
        }
        return from <= end();
    }

    @Override
    public void prefetch(String key) {}

    @Override
    public long end() {
        return records.size() + 1L;
    }
}

package pay.tessaly.simulation.parts;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.store.ShardFiles;

/** Goes on from a replica's history in memory, at the positions that the replica would give, and leaves that as it is. */
final class ScratchHistory implements ShardHistory {
    private final @Nullable ShardHistory base;
    private final long baseEnd;
    private final Map<Long, Item> byPosition = new HashMap<>();
    private final Map<String, Long> latest = new HashMap<>();
    private long end;

    /** @param base null for an empty one. It must not grow while this is used */
    ScratchHistory(@Nullable ShardHistory base) {
        this.base = base;
        baseEnd = base == null ? ShardFiles.START : base.end();
        end = baseEnd;
    }

    @Override
    public long append(int kind, String key, Encodable value) {
        long position = end;
        byte[] bytes = value.toBytes();
        end += new Encoder()
                .checked(new Encoder().number(kind).text(key).raw(bytes, 0, bytes.length))
                .size();
        byPosition.put(position, new Item(position, end, kind, key, new Decoder(bytes)));
        if (!key.isEmpty()) {
            latest.put(key, position);
        }
        return position;
    }

    @Override
    public @Nullable Item find(String key) {
        Long position = latest.get(key);
        if (position != null) {
            return read(position);
        }
        return base == null ? null : base.find(key);
    }

    @Override
    public Item read(long position) {
        if (position < baseEnd) {
            return requireNonNull(base).read(position);
        }
        Item own = requireNonNull(byPosition.get(position));
        return new Item(position, own.next(), own.kind(), own.key(), own.value().fork());
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        for (long position = Math.max(from, ShardFiles.START); position < end; ) {
            Item item = read(position);
            position = visitor.test(item) ? item.next() : end;
        }
        return true;
    }

    @Override
    public void prefetch(String key) {}

    @Override
    public long end() {
        return end;
    }
}

package pay.tessaly.money.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.money.saga.Stored;

/**
 * A list in the archive that is read newest first, and takes no memory. Adding costs a look-up and an index key, so it
 * is for what is rare beside sales.
 */
public record Trail(Archive archive, String key) {
    /** As a page's start, the newest item. As its {@code next}, that there is no more. */
    public static final long NONE = 0;

    public record Page<T>(List<T> items, long next) {}

    /** No id starts with this sign. */
    public static Trail named(Archive archive, String name) {
        return new Trail(archive, '~' + name);
    }

    public void add(Encodable value) {
        long before = newest();
        archive.append(Stored.TRAIL_LINK, key, out -> value.write(out.number(before)));
    }

    /** Null if {@code from}, which may come from a client, isn't a place in this list. */
    public <T> @Nullable Page<T> page(long from, int limit, Function<Decoder, T> reader) {
        if (from != NONE && !isLink(from)) {
            return null;
        }
        List<T> items = new ArrayList<>();
        long position = from == NONE ? newest() : from;
        while (position != NONE && items.size() < limit) {
            Decoder link = archive.read(position).value();
            position = link.number();
            items.add(reader.apply(link));
        }
        return new Page<>(items, position);
    }

    private long newest() {
        Archive.Item item = archive.find(key);
        return item == null ? NONE : item.position();
    }

    private boolean isLink(long position) {
        return position < archive.end()
                && archive.scan(position, _ -> false)
                && archive.read(position).key().equals(key);
    }
}

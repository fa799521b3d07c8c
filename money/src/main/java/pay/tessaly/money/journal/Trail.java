package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * A list in the history that is read newest first, and takes no memory. Adding costs a look-up and an index key, so it
 * is for what is rare beside sales.
 */
public record Trail(ShardHistory history, String key) {
    /** As this page's start, the newest item. As the next page's, that there is none. */
    public static final long NONE = 0;

    /** No id starts with this sign. */
    public static Trail named(ShardHistory history, String name) {
        return new Trail(history, '~' + name);
    }

    public void add(Encodable value) {
        long before = newest();
        history.append(Stored.TRAIL_LINK, key, out -> value.write(out.number(before)));
    }

    /** Gives a list of items, and then the start of the next page. {@code from} may come from a client. */
    public Reply page(long from, int limit, Function<Decoder, Encodable> reader) {
        return page(from, limit, limit, reader, _ -> true);
    }

    /** A page of the wanted items. It may be short, or empty, once it has looked at {@code maxRead} items. */
    public <T extends Encodable> Reply page(
            long from, int limit, int maxRead, Function<Decoder, T> reader, Predicate<T> wanted) {
        if (from != NONE && !isLink(from)) {
            return Verdict.BAD_CURSOR;
        }
        List<Encodable> items = new ArrayList<>();
        long position = from == NONE ? newest() : from;
        for (int left = maxRead; left > 0 && position != NONE && items.size() < limit; left--) {
            Decoder link = history.read(position).value();
            position = link.number();
            T item = reader.apply(link);
            if (wanted.test(item)) {
                items.add(item);
            }
        }
        long next = position;
        return Reply.of(out -> out.list(items, Encodable::write).number(next));
    }

    /** Visits every item, so it is for a short trail. */
    public void forEach(Consumer<Decoder> action) {
        newestFirst(Function.identity()).forEach(action);
    }

    /** It reads only as far as it is iterated. */
    public <T> Iterable<T> newestFirst(Function<Decoder, T> reader) {
        return () -> new Iterator<>() {
            private long position = newest();

            @Override
            public boolean hasNext() {
                return position != NONE;
            }

            @Override
            public T next() {
                Decoder link = history.read(position).value();
                position = link.number();
                return reader.apply(link);
            }
        };
    }

    public long newest() {
        ShardHistory.Item item = history.find(key);
        return item == null ? NONE : item.position();
    }

    private boolean isLink(long position) {
        return startsRecord(history, position) && history.read(position).key().equals(key);
    }

    /** For a position from a client. */
    public static boolean startsRecord(ShardHistory history, long position) {
        return position > 0 && position < history.end() && history.scan(position, _ -> false);
    }
}

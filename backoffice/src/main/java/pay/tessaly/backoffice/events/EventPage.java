package pay.tessaly.backoffice.events;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.PageScan;
import pay.tessaly.base.ShardHistory;

/**
 * A run of one shard's events.
 *
 * @param more whether the history goes on after {@code next}
 */
public record EventPage(List<Event> events, long next, boolean more) implements Encodable {
    /** A ledger shard's history is mostly entries, and passing these takes a millisecond or two. */
    private static final int MAX_RECORDS = 20_000;

    /** A full page of the largest checkouts would be more than a shard may answer. */
    private static final int MAX_BYTES = 2 << 20;

    /** Null if no record starts at that position. */
    static @Nullable EventPage scan(ShardHistory history, long from, int limit) {
        return scan(history, from, limit, Event::of);
    }

    static @Nullable EventPage scan(
            ShardHistory history, long from, int limit, Function<ShardHistory.Item, @Nullable Event> filter) {
        return scan(history, new Backlog.Span(from, Long.MAX_VALUE), limit, filter, _ -> {});
    }

    /** @param positions is given each event's */
    static @Nullable EventPage scan(ShardHistory history, Backlog.Span span, int limit, LongConsumer positions) {
        return scan(history, span, limit, Event::of, positions);
    }

    private static @Nullable EventPage scan(
            ShardHistory history,
            Backlog.Span span,
            int limit,
            Function<ShardHistory.Item, @Nullable Event> filter,
            LongConsumer positions) {
        List<Event> events = new ArrayList<>();
        long[] next = {history.end()};
        int[] left = {MAX_RECORDS};
        int[] bytes = {0};
        var scan = new PageScan(item -> {
            Event event = filter.apply(item);
            if (left[0]-- == 0
                    || item.position() >= span.until()
                    || (event != null && (events.size() == limit || bytes[0] >= MAX_BYTES))) {
                next[0] = item.position();
                return false;
            }
            if (event != null) {
                events.add(event);
                bytes[0] += event.value().length;
                positions.accept(item.position());
            }
            return true;
        });
        if (!scan.run(history, span.from())) {
            return null;
        }
        long end = scan.missedAtOr(next[0]);
        return new EventPage(events, end, end < history.end());
    }

    @Override
    public void write(Encoder out) {
        out.list(events, Event::write).number(next).flag(more);
    }

    public static EventPage read(Decoder in) {
        return new EventPage(in.list(Event::read), in.number(), in.flag());
    }
}

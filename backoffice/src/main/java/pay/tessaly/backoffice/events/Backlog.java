package pay.tessaly.backoffice.events;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * The parts of a history whose events a webhook has refused or left unanswered. It stays small however many there
 * are: past a limit the two closest parts become one, and the events between them are sent again.
 */
final class Backlog {
    static final int MAX_SPANS = 256;

    /** The records that start from {@code from}, which is one's position, to just before {@code until}. */
    record Span(long from, long until) {}

    private final NavigableMap<Long, Long> untilByFrom = new TreeMap<>();

    void add(long position) {
        add(new Span(position, position + 1));
    }

    void add(Span span) {
        untilByFrom.merge(span.from, span.until, Math::max);
        if (untilByFrom.size() > MAX_SPANS) {
            joinClosest();
        }
    }

    private void joinClosest() {
        long leastGap = Long.MAX_VALUE;
        long first = 0;
        long second = 0;
        Map.Entry<Long, Long> before = null;
        for (Map.Entry<Long, Long> each : untilByFrom.entrySet()) {
            if (before != null && each.getKey() - before.getValue() < leastGap) {
                leastGap = each.getKey() - before.getValue();
                first = before.getKey();
                second = each.getKey();
            }
            before = each;
        }
        untilByFrom.merge(first, untilByFrom.remove(second), Math::max);
    }

    /** Takes out the first span that starts at or after this position. */
    @Nullable
    Span takeFrom(long position) {
        Map.Entry<Long, Long> next = untilByFrom.tailMap(position, true).pollFirstEntry();
        return next == null ? null : new Span(next.getKey(), next.getValue());
    }

    boolean isEmpty() {
        return untilByFrom.isEmpty();
    }

    /** The first position that it holds, if that is before this one. */
    long firstOr(long position) {
        return isEmpty() ? position : Math.min(position, untilByFrom.firstKey());
    }

    Backlog copy() {
        Backlog copy = new Backlog();
        copy.untilByFrom.putAll(untilByFrom);
        return copy;
    }

    void write(Encoder out) {
        out.list(
                untilByFrom.entrySet(), (span, to) -> to.number(span.getKey()).number(span.getValue() - span.getKey()));
    }

    static Backlog read(Decoder in) {
        Backlog backlog = new Backlog();
        for (int left = in.count(); left > 0; left--) {
            long from = in.number();
            backlog.untilByFrom.put(from, from + in.number());
        }
        return backlog;
    }
}

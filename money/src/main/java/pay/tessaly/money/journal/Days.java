package pay.tessaly.money.journal;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/** A shard's totals as they stood before each UTC day's first entry. */
final class Days implements Encodable {
    private static final long DAY_MS = 86_400_000;

    private final ShardHistory history;

    /** By days since 1970: the position of the first of its records, of which each currency has one. */
    private final NavigableMap<Long, Long> starts = new TreeMap<>();

    Days(ShardHistory history) {
        this.history = history;
    }

    static long of(long timeMs) {
        return Math.floorDiv(timeMs, DAY_MS);
    }

    void start(long day, Map<String, Totals> byCurrency) {
        starts.put(day, history.end());
        byCurrency.forEach((currency, totals) ->
                history.append(Stored.DAY_TOTALS, ShardHistory.NO_KEY, out -> totals.write(out.text(currency))));
    }

    /** Where the entries of this day and later ones start. */
    long startOf(long day) {
        Map.Entry<Long, Long> start = starts.ceilingEntry(day);
        return start == null ? history.end() : start.getValue();
    }

    /** @param now the totals now, which are the answer if no later day has an entry */
    Map<String, Totals> atEndOf(long day, Map<String, Totals> now) {
        Map.Entry<Long, Long> next = starts.higherEntry(day);
        if (next == null) {
            return now;
        }
        Map<String, Totals> byCurrency = new TreeMap<>();
        // These records stay on the disk, while the entry after them may leave.
        ShardHistory.Item item = history.readIfAtHand(next.getValue());
        for (; item != null && item.kind() == Stored.DAY_TOTALS; item = history.readIfAtHand(item.next())) {
            byCurrency.put(item.value().text(), Totals.ofAllAccounts().load(item.value()));
        }
        return byCurrency;
    }

    @Override
    public void write(Encoder out) {
        out.list(starts.entrySet(), (start, to) -> to.number(start.getKey()).number(start.getValue()));
    }

    void load(Decoder in) {
        starts.putAll(readStarts(in));
    }

    static Map<Long, Long> readStarts(Decoder in) {
        Map<Long, Long> starts = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            starts.put(in.number(), in.number());
        }
        return starts;
    }
}

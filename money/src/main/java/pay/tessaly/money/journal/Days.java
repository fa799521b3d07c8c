package pay.tessaly.money.journal;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Stored;

/** A shard's totals as they stood before each UTC day's first entry. */
final class Days implements Encodable {
    private static final long DAY_MS = 86_400_000;

    private final Archive archive;

    /** By days since 1970: the position of the first of its records, of which each currency has one. */
    private final NavigableMap<Long, Long> starts = new TreeMap<>();

    Days(Archive archive) {
        this.archive = archive;
    }

    static long of(long timeMs) {
        return Math.floorDiv(timeMs, DAY_MS);
    }

    void start(long day, Map<String, Totals> byCurrency) {
        starts.put(day, archive.end());
        byCurrency.forEach((currency, totals) ->
                archive.append(Stored.DAY_TOTALS, Archive.NO_KEY, out -> totals.write(out.text(currency))));
    }

    /** Where the entries of this day and later ones start. */
    long startOf(long day) {
        Map.Entry<Long, Long> start = starts.ceilingEntry(day);
        return start == null ? archive.end() : start.getValue();
    }

    /** @param now the totals now, which are the answer if no later day has an entry */
    Map<String, Totals> atEndOf(long day, Map<String, Totals> now) {
        Map.Entry<Long, Long> next = starts.higherEntry(day);
        if (next == null) {
            return now;
        }
        Map<String, Totals> byCurrency = new TreeMap<>();
        Archive.Item item = archive.read(next.getValue());
        for (; item.kind() == Stored.DAY_TOTALS; item = archive.read(item.next())) {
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

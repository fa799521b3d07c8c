package pay.tessaly.engine.query;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.PageScan;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.EntryScan;
import pay.tessaly.money.journal.PostedEntry;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.money.statement.Span;

/**
 * A run of one ledger shard's journal.
 *
 * @param next where to go on from
 * @param more whether the journal had more when this was read
 */
public record JournalPage(List<Row> rows, long next, boolean more) {
    public static final Span ALL_TIMES = new Span(Long.MIN_VALUE, Long.MAX_VALUE);

    /** Entries before the period that one read passes over. Only a day that release 0.2 wrote has so many with no mark. */
    private static final int MAX_PASSED = 20_000;

    public record Row(long position, byte[] entry) {
        public PostedEntry posted() {
            return PostedEntry.read(new Decoder(entry));
        }
    }

    public static Reply scan(ShardHistory history, long from, int limit) {
        return scan(history, from, ALL_TIMES, limit);
    }

    /** Times never go back, so the period ends at the first later entry. */
    public static Reply scan(ShardHistory history, long from, Span timesMs, int limit) {
        List<Row> rows = new ArrayList<>();
        EntryScan entries = new EntryScan(history);
        long[] next = {from};
        int[] passed = {0};
        boolean[] more = {false};
        var scan = new PageScan(item -> {
            if (EntryRecord.isEntry(item)) {
                byte[] entry = item.kind() == Stored.JOURNAL_ENTRY
                        ? item.value().rest()
                        : entries.read(item).toBytes();
                long postedAtMs = PostedEntry.timeIn(entry);
                if (postedAtMs >= timesMs.to()) {
                    return false;
                }
                more[0] = postedAtMs < timesMs.from() ? ++passed[0] > MAX_PASSED : rows.size() == limit;
                if (more[0]) {
                    return false;
                }
                if (postedAtMs >= timesMs.from()) {
                    rows.add(new Row(item.position(), entry));
                }
            }
            next[0] = item.next();
            return true;
        });
        return scan.run(history, from)
                ? Reply.of(out -> out.list(
                                rows, (row, to) -> to.number(row.position).bytes(row.entry))
                        .number(next[0])
                        .flag(more[0] || scan.hasMissed()))
                : Verdict.BAD_CURSOR;
    }

    public static JournalPage read(Decoder in) {
        return new JournalPage(in.list(from -> new Row(from.number(), from.bytes())), in.number(), in.flag());
    }
}

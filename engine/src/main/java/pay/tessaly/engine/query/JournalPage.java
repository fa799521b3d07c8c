package pay.tessaly.engine.query;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.money.journal.PostedEntry;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * A run of one ledger shard's journal.
 *
 * @param next where to go on from
 * @param more whether the journal had more when this was read
 */
public record JournalPage(List<Row> rows, long next, boolean more) {
    public record Row(long position, byte[] entry) {
        public PostedEntry posted() {
            return PostedEntry.read(new Decoder(entry));
        }
    }

    public static Reply scan(Archive archive, long from, int limit) {
        List<Row> rows = new ArrayList<>();
        long[] next = {from};
        boolean valid = archive.scan(from, item -> {
            if (item.kind() == Stored.JOURNAL_ENTRY) {
                if (rows.size() == limit) {
                    return false;
                }
                rows.add(new Row(item.position(), item.value().rest()));
            }
            next[0] = item.next();
            return true;
        });
        boolean more = rows.size() == limit && next[0] < archive.end();
        return valid
                ? Reply.of(out -> out.list(
                                rows, (row, to) -> to.number(row.position).bytes(row.entry))
                        .number(next[0])
                        .flag(more))
                : Verdict.BAD_CURSOR;
    }

    public static JournalPage read(Decoder in) {
        return new JournalPage(in.list(from -> new Row(from.number(), from.bytes())), in.number(), in.flag());
    }
}

package pay.tessaly.money.journal;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/** Reads entries in the history's order. It remembers each deferred sale for the entry that follows it. */
public final class EntryScan {
    private final LongFunction<PostedEntry> earlier;
    private @Nullable PlacedEntry sale;

    /** Several checks may share a scan, and ask for each entry in turn. */
    private @Nullable PlacedEntry last;

    /** For a scan from the history's start. */
    public EntryScan() {
        earlier = _ -> {
            throw new MalformedException("a deferral doesn't follow its sale");
        };
    }

    public EntryScan(ShardHistory history) {
        earlier = position -> PlacedEntry.at(history, position).posted();
    }

    /** Takes a record that {@link EntryRecord#isEntry is an entry}, and leaves its value unread. */
    public PostedEntry read(ShardHistory.Item item) {
        if (last != null && last.position() == item.position()) {
            return last.posted();
        }
        PostedEntry posted = EntryRecord.read(
                item.fork(),
                position -> sale != null && sale.position() == position ? sale.posted() : earlier.apply(position));
        last = new PlacedEntry(item.position(), posted);
        if (item.kind() == Stored.DEFERRED_SALE) {
            sale = last;
        }
        return posted;
    }
}

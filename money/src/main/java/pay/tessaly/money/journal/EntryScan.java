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
        PostedEntry posted = EntryRecord.read(
                item.fork(),
                position -> sale != null && sale.position() == position ? sale.posted() : earlier.apply(position));
        if (item.kind() == Stored.DEFERRED_SALE) {
            sale = new PlacedEntry(item.position(), posted);
        }
        return posted;
    }
}

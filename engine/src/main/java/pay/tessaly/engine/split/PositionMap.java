package pay.tessaly.engine.split;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.CopiedPositions;
import pay.tessaly.money.saga.Stored;

/** Where the copies of a parent's records lie in its child's history. It is kept there too, in pages that link backwards. */
final class PositionMap implements CopiedPositions {
    static final int PAGE_ENTRIES = 2000;
    static final long NO_PAGE = 0;

    record Pair(long original, long copy) {}

    private final ShardHistory history;
    private long previousPage;
    private List<Pair> page = List.of();
    private int left;
    private Pair reached;

    PositionMap(ShardHistory history, long lastPage) {
        this.history = history;
        previousPage = lastPage;
        reached = new Pair(Long.MAX_VALUE, history.end());
    }

    /** Returns the new last page. */
    static long append(ShardHistory history, long lastPage, List<Pair> pairs) {
        if (pairs.isEmpty()) {
            return lastPage;
        }
        Pair first = pairs.getFirst();
        return history.append(
                Stored.COPIED_POSITIONS,
                ShardHistory.NO_KEY,
                out -> out.number(lastPage)
                        .number(first.original)
                        .number(first.copy)
                        .list(
                                pairs,
                                (each, to) -> to.number(each.original - first.original)
                                        .number(each.copy - first.copy)));
    }

    @Override
    public long firstFrom(long original) {
        while (hasEarlier() && page.get(left - 1).original >= original) {
            reached = page.get(--left);
        }
        return reached.copy;
    }

    @Override
    public long of(long original) {
        long copy = firstFrom(original);
        return reached.original == original ? copy : NOT_COPIED;
    }

    private boolean hasEarlier() {
        if (left == 0 && previousPage != NO_PAGE) {
            Decoder in = history.read(previousPage).value();
            previousPage = in.number();
            Pair first = new Pair(in.number(), in.number());
            page = in.list(each -> new Pair(first.original + each.number(), first.copy + each.number()));
            left = page.size();
        }
        return left > 0;
    }
}

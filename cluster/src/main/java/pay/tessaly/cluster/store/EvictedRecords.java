package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;

/** The part of a history that has outlines, as its loop reads it. */
final class EvictedRecords {
    /** How much a scan has fetched at once. */
    private static final int SCAN_AHEAD_BYTES = 1 << 20;

    /** Gives the records that a page stands for. */
    interface Pages {
        /**
         * @param aheadBytes how much more will soon be asked for
         * @throws pay.tessaly.base.Evicted if they have yet to be fetched
         */
        byte[] recordsOf(Outline outline, Outline.Page page, int aheadBytes);
    }

    private final HistoryFile stored;
    private final Pages pages;

    /** A request looks the same record up several times. */
    private List<ShardHistory.Item> lastPage = List.of();

    EvictedRecords(HistoryFile stored, Pages pages) {
        this.stored = stored;
        this.pages = pages;
    }

    /** Null if no record starts there. */
    ShardHistory.@Nullable Item read(long position) {
        if (lastPage.isEmpty()
                || position < lastPage.getFirst().position()
                || position >= lastPage.getLast().next()) {
            lastPage = pageAt(position, 0);
        }
        return lastPage.stream()
                .filter(item -> item.position() == position)
                .findFirst()
                .map(ShardHistory.Item::fork)
                .orElse(null);
    }

    /** For a scan: some records from a position on, or none if no record starts there. */
    List<ShardHistory.Item> from(long position) {
        return pageAt(position, SCAN_AHEAD_BYTES).stream()
                .dropWhile(item -> item.position() != position)
                .toList();
    }

    private List<ShardHistory.Item> pageAt(long position, int aheadBytes) {
        Outline outline = stored.outlines().at(position);
        Outline.Page page = outline.pagesFrom(position, 0).getFirst();
        return stored.outlines().itemsOn(outline, page, item -> valueOf(item, outline, page, aheadBytes));
    }

    /** The history's file has it if its space is yet to be freed, or if a repair has brought it back. */
    private Decoder valueOf(ShardHistory.Item item, Outline outline, Outline.Page page, int aheadBytes) {
        long position = item.position();
        ShardHistory.Item whole =
                HistoryFile.next(new Decoder(stored.read(position, (int) (item.next() - position))), position);
        if (whole == null) {
            byte[] records = pages.recordsOf(outline, page, aheadBytes);
            whole = HistoryFile.next(new Decoder(records, (int) (position - page.from()), records.length), position);
        }
        return requireNonNull(whole).value();
    }
}

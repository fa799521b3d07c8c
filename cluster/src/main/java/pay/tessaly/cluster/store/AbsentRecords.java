package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory.Item;

/** The records of a history whose segments are absent, as its loop reads them: from an outline if that has kept them, or else once they are fetched. */
final class AbsentRecords {
    /** Funds that fall due together were sold within seconds of each other, but in no order. */
    private static final int KEPT_LISTINGS = 64;

    /** Gives the records that a page stands for. */
    interface Pages {
        /**
         * @param aheadBytes how much more will soon be asked for
         * @throws Evicted if they have yet to be fetched
         */
        byte[] recordsOf(Outline outline, Outline.Page page, int aheadBytes);

        /** The same without a fetch, or null. */
        default byte @Nullable [] ifFetched(Outline.Page page) {
            return null;
        }
    }

    private final HistoryFile stored;
    private final Pages pages;

    /** By where each starts, the least lately used first. */
    private final Long2ObjectLinkedOpenHashMap<Outlines.Listing> listings = new Long2ObjectLinkedOpenHashMap<>();

    private Outlines.@Nullable Listing last;
    private int aheadBytes;

    AbsentRecords(HistoryFile stored, Pages pages) {
        this.stored = stored;
        this.pages = pages;
    }

    /**
     * Null if no record starts there.
     *
     * @param aheadBytes how much more will soon be asked for
     */
    @Nullable
    Item read(long position, int aheadBytes) {
        this.aheadBytes = aheadBytes;
        Outlines.Listing listing = listingAt(position);
        Item listed = listing.itemAt(position);
        return listed != null || listing.outline().form() != Outline.Form.BARE ? listed : fetch(listing, position);
    }

    /** Whether the record has left its outline by a rule that holds for every command that this replica has yet to apply. */
    boolean hasLeft(long position) {
        Outlines.Listing listing = listingAt(position);
        Item listed = listing.itemAt(position);
        return (listed == null || listed.local() == null) && !stored.outlines().isAhead(listing.outline());
    }

    private Outlines.Listing listingAt(long position) {
        if (last == null || !last.has(position)) {
            last = listings.values().stream()
                    .filter(listing -> listing.has(position))
                    .findFirst()
                    .orElseGet(() -> stored.outlines().listingAt(position, this::valueOf));
            listings.putAndMoveToLast(last.from(), last);
            if (listings.size() > KEPT_LISTINGS) {
                listings.removeFirst();
            }
        }
        return last;
    }

    private Decoder valueOf(Item listed) {
        return requireNonNull(fetch(listingAt(listed.position()), listed.position()))
                .value();
    }

    /** The history's own file has the record if its space is yet to be freed, or if a repair has brought it back. */
    private @Nullable Item fetch(Outlines.Listing listing, long position) {
        Outline.Page page = listing.pageAt(position);
        byte[] records = pages.ifFetched(page);
        if (records == null) {
            Item local = HistoryFile.next(new Decoder(stored.read(position, (int) (page.to() - position))), position);
            if (local != null) {
                return local;
            }
            try {
                records = pages.recordsOf(listing.outline(), page, aheadBytes);
            } catch (Evicted miss) {
                throw stored.outlines().isAhead(listing.outline()) ? miss.byLaterRule() : miss;
            }
        }
        return new Stretch(page.from(), page.to(), records).startsRecord(position)
                ? HistoryFile.next(new Decoder(records, (int) (position - page.from()), records.length), position)
                : null;
    }
}

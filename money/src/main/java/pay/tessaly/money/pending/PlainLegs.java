package pay.tessaly.money.pending;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.saga.DeadlineIndex.Deadline;
import pay.tessaly.money.saga.Stored;

/**
 * The deferred legs whose records have no keys, which from V0_7 are nearly all. {@link SalePages} finds a leg's sale, and {@link
 * DueSales} its timed release. Once anything else happens to its funds, {@link FundsRecords} keeps them under a key, which overrules
 * all that is here.
 */
final class PlainLegs implements Encodable {
    /** @param hasChanged whether these funds are out of date */
    record Due(Funds asSold, boolean hasChanged) {}

    private final ShardHistory history;
    private final Journal journal;
    private final SalePages pages;
    private final DueSales times;

    PlainLegs(ShardHistory history, Journal journal) {
        this.history = history;
        this.journal = journal;
        pages = new SalePages(history);
        times = new DueSales(history);
    }

    static boolean isPlainSale(ShardHistory.Item item) {
        return item.kind() == Stored.DEFERRED_SALE && item.key().isEmpty();
    }

    /** @param postedAtMs the time that the sale's entry would get */
    boolean takes(Deferral deferral, long placedAtMs, long postedAtMs) {
        return times.takes(deferral.payableAtMs()) && pages.takes(placedAtMs, postedAtMs);
    }

    /** Posts a sale that it {@link #takes}, and moves the amount to the pending account. */
    void sell(Entry sale, Deferral deferral, long amount, long placedAtMs, long postedAtMs) {
        long position = journal.post(sale, EntryRecord.PLAIN_SALE, postedAtMs);
        journal.post(sale.deferring(amount), EntryRecord.DEFERRAL, postedAtMs);
        pages.add(placedAtMs, sale.legHash(), position, postedAtMs);
        addTime(deferral, position);
    }

    /**
     * An entry has come ahead of its leg's sale, as an early chargeback does. That sale must take it into account, so none that was
     * placed at about this time is plain any more. This spares all other sales a look-up.
     */
    void noteEntryBeforeSale(long placedAtMs, long postedAtMs) {
        pages.bar(placedAtMs, postedAtMs);
    }

    /** Must precede the first record under a key of a leg that is pending, or its time would release the amount that was sold. */
    void noteChange(ShardHistory.Item sale, Funds asSold) {
        addTime(asSold.deferral(), sale.position());
    }

    private void addTime(Deferral deferral, long salePosition) {
        if (deferral.hasTime()) {
            times.add(new Deadline(deferral.payableAtMs(), salePosition));
        }
    }

    /** It never waits for the store, and so may miss a sale whose release has its event. */
    ShardHistory.@Nullable Item findSaleAtHand(LegId leg, long placedAtMs) {
        return pages.find(leg, placedAtMs, history::readIfAtHand);
    }

    ShardHistory.@Nullable Item fetchSale(LegId leg, long placedAtMs) {
        return pages.find(leg, placedAtMs, history::read);
    }

    boolean isPastItsTime(ShardHistory.Item sale, Funds asSold) {
        return times.hasTaken(deadlineOf(sale, asSold));
    }

    /** See {@link DueSales#releaseOf}. */
    ShardHistory.@Nullable Item releaseOf(ShardHistory.Item sale, Funds asSold, long since) {
        return times.releaseOf(deadlineOf(sale, asSold), asSold.leg(), since);
    }

    private static Deadline deadlineOf(ShardHistory.Item sale, Funds asSold) {
        return new Deadline(asSold.deferral().payableAtMs(), sale.position());
    }

    /** The caller must release these next, in this order. */
    List<Due> takeDue(long nowMs, int limit) {
        LongArrayList sales = new LongArrayList();
        BitSet changed = new BitSet();
        times.takeDue(nowMs, limit, (sale, hasChanged) -> {
            if (sales.isEmpty()) {
                times.mark(sale);
            }
            changed.set(sales.size(), hasChanged);
            sales.add(sale.position());
        });
        history.expect(sales.toLongArray());
        List<Due> due = new ArrayList<>(sales.size());
        for (int each = 0; each < sales.size(); each++) {
            due.add(new Due(Funds.in(history.read(sales.getLong(each))), changed.get(each)));
        }
        return due;
    }

    DueSales times() {
        return times;
    }

    long nextDueMs() {
        return times.nextDueMs();
    }

    @Override
    public void write(Encoder out) {
        pages.write(out);
        times.write(out);
    }

    void load(Decoder in) {
        pages.load(in);
        times.load(in);
    }
}

package pay.tessaly.money.pending;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * A seller's legs that have something pending, newest first. Each currency's deferred sales form a list, and the legs from below V0_5
 * another, so a place among them is a position in each.
 *
 * <p>Those lists keep the released legs too. So the walk ends at the shard's oldest pending leg, or once one page has all that the
 * seller's pending accounts hold.
 *
 * @param oldestMs no pending leg was sold before it
 */
record PendingList(
        ShardHistory history, FundsRecords records, String seller, List<SellerAccounts> accounts, long oldestMs) {
    /** For one page, which is read on the shard's reactor in one go. */
    private static final int MAX_LEGS_READ = 1000;

    /** A sale that has left the disk counts as so many. They are fetched one after another, and must all fit in the cache. */
    private static final int COST_IF_EVICTED = 16;

    /** @param from it may come from a client */
    Reply page(Positions from, int limit) {
        TreeSet<Long> heads = new TreeSet<>(from.all());
        if (heads.isEmpty()) {
            heads.add(records.namedLegsOf(seller).newest());
            accounts.forEach(each -> heads.add(each.lastDeferredSale()));
            heads.remove(Trail.NONE);
        } else if (!heads.stream()
                .allMatch(position -> Trail.startsRecord(history, position) && isListed(history.read(position)))) {
            return Verdict.BAD_CURSOR;
        }
        BigInteger unseen = accounts.stream()
                .map(each -> each.totals().balance(Account.PENDING))
                .reduce(BigInteger.ZERO, BigInteger::add);
        List<Funds> page = new ArrayList<>();
        for (int left = MAX_LEGS_READ; left > 0 && unseen.signum() > 0 && !heads.isEmpty() && page.size() < limit; ) {
            long newest = heads.removeLast();
            ShardHistory.Item atHand = history.readIfAtHand(newest);
            left -= atHand == null ? COST_IF_EVICTED : 1;
            Funds funds = take(atHand == null ? history.read(newest) : atHand, heads);
            if (funds != null && funds.isPending() && funds.amount() > 0) {
                page.add(funds);
                unseen = unseen.subtract(BigInteger.valueOf(funds.amount()));
            }
        }
        Positions next = new Positions(unseen.signum() > 0 ? List.copyOf(heads) : List.of());
        return Reply.of(out -> next.write(out.list(page, Funds::write)));
    }

    /** Puts the leg before it in its place. It may give null for one that is released. */
    private @Nullable Funds take(ShardHistory.Item item, TreeSet<Long> heads) {
        boolean isSale = item.kind() == Stored.DEFERRED_SALE;
        long before =
                isSale ? EntryRecord.deferredSaleBefore(item) : item.value().number();
        Funds funds = isSale
                ? Funds.in(item)
                : Funds.in(
                        requireNonNull(records.findByKey(new LegId(item.value().text(), seller))));
        if (funds.createdAtMs() < oldestMs) {
            return null;
        }
        if (before != Trail.NONE) {
            heads.add(before);
        }
        return isSale ? records.latestUnlessPast(item, funds) : funds;
    }

    private boolean isListed(ShardHistory.Item item) {
        return item.kind() == Stored.DEFERRED_SALE
                ? LegId.of(item.key(), item.value()).seller().equals(seller)
                : item.key().equals(records.namedLegsOf(seller).key());
    }
}

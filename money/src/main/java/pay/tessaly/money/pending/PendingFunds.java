package pay.tessaly.money.pending;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.PostedEntry;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.DeadlineIndex;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;

/**
 * Keeps the proceeds of one ledger shard's deferred legs out of their sellers' payable balances.
 *
 * <p>There is one rule: until a leg is released, the pending account holds what the leg's own entries have earned its
 * seller, if that is above zero. So a refund or chargeback takes from it first, and one that is undone goes back to it.
 * The move to or from the pending account is posted by the command that posts its cause. Payouts are commands of this
 * same shard, so none can see the money in between, and they need no rule of their own.
 *
 * <p>Each leg's {@link Funds} are only in the history, and so is nearly all of the index of their times.
 */
public final class PendingFunds implements Encodable {

    private final ShardHistory history;
    private final Journal journal;
    private final DeadlineIndex deadlines;
    private final UntoldReleases untold;
    private final FundsRecords records;
    private long count;

    public PendingFunds(ShardHistory history, Journal journal) {
        this.history = history;
        this.journal = journal;
        deadlines = new DeadlineIndex(history);
        untold = new UntoldReleases(history);
        records = new FundsRecords(history, journal, untold);
    }

    public void upgrade(FeatureLevel level) {
        if (level.atLeast(FeatureLevel.V0_5)) {
            records.useEntries();
            deadlines.shortenPages();
        }
    }

    /** Posts an entry from a checkout shard, with what it does to its leg's pending funds. */
    public void post(Entry entry, long nowMs) {
        Deferral deferral = entry.deferral();
        long position = deferral == null ? 0 : records.postIfFirst(entry, nowMs);
        if (position > 0) {
            open(entry, position, nowMs);
            return;
        }
        boolean mayConcern = deferral != null || (count > 0 && entry.kind() != EntryKind.SALE && earnedBy(entry) != 0);
        Funds known = mayConcern ? find(entry.checkout(), entry.seller()) : null;
        if (known != null && known.isPending() && known.currency().equals(entry.currency())) {
            follow(known, entry, nowMs);
        } else {
            journal.post(entry, nowMs);
        }
    }

    /** A break is resolved against the seller by an operator's choice, and so is no part of the leg. */
    private static long earnedBy(Entry entry) {
        return entry.kind().isAboutBreak() ? 0 : entry.changeOf(Account.PAYABLE);
    }

    private void open(Entry sale, long salePosition, long nowMs) {
        Funds funds = Funds.of(new PostedEntry(records.timeOf(nowMs), 0, sale)).plus(earnedBefore(sale));
        Deferral deferral = funds.deferral();
        if (deferral.payableAtMs() <= nowMs) {
            records.save(funds.released(Funds.State.RELEASED_BY_TIME, nowMs));
            return;
        }
        long position = records.defer(funds, sale, salePosition, nowMs);
        count++;
        if (deferral.hasTime()) {
            deadlines.add(deferral.payableAtMs(), position);
        }
    }

    /** A chargeback that came while its checkout was still capturing is posted ahead of the sale. */
    private long earnedBefore(Entry sale) {
        long[] earned = {0};
        journal.besideSales(sale.checkout()).forEach(link -> {
            Entry earlier = PlacedEntry.at(history, link.number()).entry();
            if (earlier.seller().equals(sale.seller()) && earlier.currency().equals(sale.currency())) {
                earned[0] += earnedBy(earlier);
            }
        });
        return earned[0];
    }

    /** In this order, a statement's payable balance never dips by what the pending funds cover. */
    private void follow(Funds before, Entry entry, long nowMs) {
        Funds after = before.plus(earnedBy(entry));
        records.postUnlessEmpty(before.move(EntryKind.FUNDS_DRAWN, before.amount() - after.amount()), nowMs);
        journal.post(entry, nowMs);
        records.postUnlessEmpty(after.move(EntryKind.FUNDS_DEFERRED, after.amount() - before.amount()), nowMs);
        records.save(after);
    }

    /** Answers whether the leg's sale is here, and then with its funds. Those that are released already stay as they are. */
    public Reply release(String checkout, String seller, long nowMs, Effects effects) {
        Funds funds = find(checkout, seller);
        if (funds == null) {
            return Reply.of(out -> out.flag(false));
        }
        if (funds.isPending()) {
            effects.accepted(Act.of("funds.released", "").about(checkout, seller));
        }
        Encodable released = show(release(funds, Funds.State.RELEASED_BY_CALL, nowMs));
        return Reply.of(out -> released.write(out.flag(true)));
    }

    /**
     * Looks at {@code limit} times at most. The command that takes a time out of the index also releases its funds, so no
     * change of leader can lose one. A leg that was released early has left its time behind, which is dropped here.
     */
    public void releaseDue(long nowMs, int limit) {
        List<Funds> due = new ArrayList<>();
        deadlines.takeDue(nowMs, limit, position -> due.add(records.latest(history.read(position))));
        journal.balances().prefetch(due, Funds::seller, Funds::currency);
        due.forEach(funds -> release(funds, Funds.State.RELEASED_BY_TIME, nowMs));
    }

    private Funds release(Funds funds, Funds.State how, long nowMs) {
        if (!funds.isPending()) {
            return funds;
        }
        Funds released = funds.released(how, records.timeOf(nowMs));
        records.release(released, nowMs);
        count--;
        return released;
    }

    public UntoldReleases untold() {
        return untold;
    }

    /** The leg's funds, if they are released and may lack their event. */
    private @Nullable Funds findUntold(String checkout, String seller) {
        ShardHistory.Item item = untold.isEmpty() ? null : records.find(new LegId(checkout, seller));
        return item != null && untold.has(item) ? Funds.in(item) : null;
    }

    /** The releases whose events must come before those of the refunds that these entries belong to. */
    public List<Funds> untoldBefore(List<Entry> entries) {
        List<Funds> released = new ArrayList<>();
        for (Entry entry : entries) {
            Funds funds = isOfRefund(entry.kind()) ? findUntold(entry.checkout(), entry.seller()) : null;
            if (funds != null && !released.contains(funds)) {
                released.add(funds);
            }
        }
        return released;
    }

    public static boolean isOfRefund(EntryKind kind) {
        return kind == EntryKind.REFUND_PAID || kind == EntryKind.REFUND_FAILED;
    }

    /** The funds, followed by a flag only if their release may lack its event. */
    public Encodable show(Funds funds) {
        boolean isUntold = findUntold(funds.checkout(), funds.seller()) != null;
        return out -> {
            funds.write(out);
            if (isUntold) {
                out.flag(true);
            }
        };
    }

    public @Nullable Funds find(String checkout, String seller) {
        ShardHistory.Item item = records.find(new LegId(checkout, seller));
        return item == null ? null : Funds.in(item);
    }

    /** The seller's legs that have something pending, and then the {@link Positions} of the next page. */
    public Reply pageOf(String seller, Positions from, int limit) {
        return records.pageOf(seller, from, limit);
    }

    /** The entries that only a sale leads to. */
    public List<PlacedEntry> movesOf(Entry sale) {
        return sale.deferral() == null ? List.of() : records.movesOf(new LegId(sale.checkout(), sale.seller()));
    }

    /** The legs that have yet to be released. */
    public long count() {
        return count;
    }

    /** No leg's time comes before this. */
    public long nextDueMs() {
        return deadlines.nextDueMs();
    }

    @Override
    public void write(Encoder out) {
        deadlines.write(out.number(count));
        records.write(out);
    }

    public void load(Decoder in) {
        count = in.number();
        deadlines.load(in);
        records.load(in);
    }
}

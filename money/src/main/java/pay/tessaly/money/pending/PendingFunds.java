package pay.tessaly.money.pending;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.saga.DeadlineIndex;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;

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
    /** For one page of a list, which is read on the shard's reactor in one go. */
    private static final int MAX_LEGS_READ = 1000;

    private final ShardHistory history;
    private final Journal journal;
    private final DeadlineIndex deadlines;
    private final UntoldReleases untold;
    private long count;

    public PendingFunds(ShardHistory history, Journal journal) {
        this.history = history;
        this.journal = journal;
        deadlines = new DeadlineIndex(history);
        untold = new UntoldReleases(history);
    }

    /** Posts an entry from a checkout shard, with what it does to its leg's pending funds. */
    public void post(Entry entry, long nowMs) {
        Deferral deferral = entry.deferral();
        boolean mayConcern = deferral != null || (count > 0 && entry.kind() != EntryKind.SALE && earnedBy(entry) != 0);
        Funds known = mayConcern ? find(entry.checkout(), entry.seller()) : null;
        if (known == null && deferral != null) {
            open(entry, deferral, nowMs);
        } else if (known != null && known.isPending() && known.currency().equals(entry.currency())) {
            follow(known, entry, nowMs);
        } else {
            journal.post(entry, nowMs);
        }
    }

    /** A break is resolved against the seller by an operator's choice, and so is no part of the leg. */
    private static long earnedBy(Entry entry) {
        return entry.kind().isAboutBreak() ? 0 : entry.changeOf(Account.PAYABLE);
    }

    private void open(Entry sale, Deferral deferral, long nowMs) {
        long earned = earnedBefore(sale) + earnedBy(sale);
        Funds funds = new Funds(
                sale.checkout(), sale.seller(), sale.currency(), deferral, nowMs, earned, Funds.State.PENDING, 0);
        journal.post(sale, nowMs);
        if (deferral.payableAtMs() <= nowMs) {
            save(funds.released(Funds.State.RELEASED_BY_TIME, nowMs));
            return;
        }
        move(EntryKind.FUNDS_DEFERRED, funds, funds.amount(), nowMs);
        long position = save(funds);
        count++;
        checkoutsOf(sale.seller()).add(out -> out.text(sale.checkout()));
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
        move(EntryKind.FUNDS_DRAWN, before, before.amount() - after.amount(), nowMs);
        journal.post(entry, nowMs);
        move(EntryKind.FUNDS_DEFERRED, after, after.amount() - before.amount(), nowMs);
        save(after);
    }

    /** Answers whether the leg's sale is here, and then with its funds. Those that are released already stay as they are. */
    public Reply release(String checkout, String seller, long nowMs) {
        Funds funds = find(checkout, seller);
        if (funds == null) {
            return Reply.of(out -> out.flag(false));
        }
        Encodable released = show(release(funds, Funds.State.RELEASED_BY_CALL, nowMs));
        return Reply.of(out -> released.write(out.flag(true)));
    }

    /**
     * Looks at {@code limit} times at most. The command that takes a time out of the index also releases its funds, so no
     * change of leader can lose one. A leg that was released early has left its time behind, which is dropped here.
     */
    public void releaseDue(long nowMs, int limit) {
        deadlines.takeDue(nowMs, limit, position -> {
            Funds first = Funds.read(history.read(position).value());
            release(requireNonNull(find(first.checkout(), first.seller())), Funds.State.RELEASED_BY_TIME, nowMs);
        });
    }

    private Funds release(Funds funds, Funds.State how, long nowMs) {
        if (!funds.isPending()) {
            return funds;
        }
        move(EntryKind.FUNDS_RELEASED, funds, funds.amount(), nowMs);
        Funds released = funds.released(how, nowMs);
        save(released);
        count--;
        return released;
    }

    private void move(EntryKind kind, Funds funds, long amount, long nowMs) {
        if (amount > 0) {
            journal.post(
                    new Entry(kind, funds.seller(), funds.currency(), Split.whole(amount), funds.checkout(), "", ""),
                    nowMs);
        }
    }

    /** A release's record ends with its number, unless the record is itself the event. */
    private long save(Funds funds) {
        String key = Funds.nameOf(funds.checkout(), funds.seller());
        if (funds.isPending() || !untold.isInUse()) {
            return history.append(funds.isPending() ? Stored.PENDING_FUNDS : Stored.RELEASED_FUNDS, key, funds);
        }
        long number = untold.add(funds);
        return history.append(Stored.PENDING_FUNDS, key, out -> {
            funds.write(out);
            out.number(number);
        });
    }

    public UntoldReleases untold() {
        return untold;
    }

    /** The leg's funds, if they are released and may lack their event. */
    private @Nullable Funds findUntold(String checkout, String seller) {
        ShardHistory.Item item = untold.isEmpty() ? null : history.find(Funds.nameOf(checkout, seller));
        if (item == null) {
            return null;
        }
        Decoder record = item.value();
        Funds funds = Funds.read(record);
        return record.remaining() > 0 && record.number() > untold.toldUpTo() ? funds : null;
    }

    /** The releases whose events must come before those of the refunds that these entries belong to. */
    public List<Funds> untoldBefore(List<Entry> entries) {
        return untold.isEmpty()
                ? List.of()
                : entries.stream()
                        .filter(PendingFunds::isOfRefund)
                        .map(entry -> findUntold(entry.checkout(), entry.seller()))
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
    }

    public static boolean isOfRefund(Entry entry) {
        return entry.kind() == EntryKind.REFUND_PAID || entry.kind() == EntryKind.REFUND_FAILED;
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
        ShardHistory.Item item = history.find(Funds.nameOf(checkout, seller));
        return item == null ? null : Funds.read(item.value());
    }

    /** A {@link Trail#page} of the seller's legs that have something pending. */
    public Reply pageOf(String seller, long from, int limit) {
        return checkoutsOf(seller)
                .page(
                        from,
                        limit,
                        MAX_LEGS_READ,
                        link -> requireNonNull(find(link.text(), seller)),
                        funds -> funds.isPending() && funds.amount() > 0);
    }

    /** The checkouts in which a seller's funds have been pending. */
    private Trail checkoutsOf(String seller) {
        return Trail.named(history, "f:" + seller);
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
    }

    public void load(Decoder in) {
        count = in.number();
        deadlines.load(in);
    }
}

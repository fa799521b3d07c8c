package pay.tessaly.money.pending;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * Where one ledger shard keeps its deferred legs' {@link Funds}.
 *
 * <p>From V0_5 the usual leg has no record but its three entries. Its sale has one key, and stands for funds that are pending. Its
 * release has a second key, which overrules the first. Any other change is written whole under that second key. So the
 * look-up that each release needs usually misses, and reads nothing.
 *
 * <p>Below that level each change is written whole under {@link Funds#nameOf}, and a trail lists a seller's legs.
 */
final class FundsRecords implements Encodable {
    private static final char AS_SOLD = '<';
    private static final char AS_CHANGED = '>';

    /** For one page of a list, which is read on the shard's reactor in one go. */
    private static final int MAX_LEGS_READ = 1000;

    private final ShardHistory history;
    private final Journal journal;
    private final UntoldReleases untold;
    private boolean usesEntries;

    /** Whether legs may have been sold below V0_5. It only saves look-ups. */
    private boolean hasNamedLegs = true;

    FundsRecords(ShardHistory history, Journal journal, UntoldReleases untold) {
        this.history = history;
        this.journal = journal;
        this.untold = untold;
    }

    void useEntries() {
        hasNamedLegs &= !journal.isEmpty();
        usesEntries = true;
    }

    /** The time that a change gets, which is that of its entry. */
    long timeOf(long nowMs) {
        return usesEntries ? Math.max(nowMs, journal.closedBeforeMs()) : nowMs;
    }

    /** Posts the leg's first sale, and returns its position. If it has had one, this posts nothing and returns 0. */
    long postIfFirst(Entry sale, long nowMs) {
        LegId leg = new LegId(sale.checkout(), sale.seller());
        if (findNamed(leg) != null) {
            return 0;
        }
        if (!usesEntries) {
            return journal.post(sale, nowMs);
        }
        String key = leg.key(AS_SOLD);
        return history.find(key) == null ? journal.post(sale, EntryRecord.deferredSale(key), nowMs) : 0;
    }

    /** Follows {@link #postIfFirst} at once, and moves the funds to the pending account. Returns the position of a record that has them. */
    long defer(Funds funds, Entry sale, long salePosition, long nowMs) {
        Entry move = funds.move(EntryKind.FUNDS_DEFERRED, funds.amount());
        if (!usesEntries) {
            postUnlessEmpty(move, nowMs);
            long position = save(funds);
            namedLegsOf(funds.seller()).add(out -> out.text(funds.checkout()));
            return position;
        }
        if (funds.amount() > 0) {
            journal.post(move, EntryRecord.DEFERRAL, nowMs);
        }
        if (funds.earned() != sale.changeOf(Account.PAYABLE)) {
            save(funds);
        }
        return salePosition;
    }

    /** Moves the funds to the payable account. */
    void release(Funds released, long nowMs) {
        Entry move = released.move(EntryKind.FUNDS_RELEASED, released.amount());
        if (usesEntries && released.amount() > 0) {
            untold.add(journal.post(
                    move, EntryRecord.release(released.leg().key(AS_CHANGED), released::writeRelease), nowMs));
        } else {
            postUnlessEmpty(move, nowMs);
            save(released);
        }
    }

    void postUnlessEmpty(Entry move, long nowMs) {
        if (move.split().amount() > 0) {
            journal.post(move, nowMs);
        }
    }

    /** Below V0_5 a release's record is itself the event. */
    long save(Funds funds) {
        if (!usesEntries) {
            return history.append(
                    funds.isPending() ? Stored.PENDING_FUNDS : Stored.RELEASED_FUNDS,
                    Funds.nameOf(funds.checkout(), funds.seller()),
                    funds);
        }
        long position = history.append(
                funds.isPending() ? Stored.PENDING_FUNDS : Stored.BARE_RELEASE,
                funds.leg().key(AS_CHANGED),
                funds);
        if (!funds.isPending()) {
            untold.add(position);
        }
        return position;
    }

    /** The leg's latest record. */
    ShardHistory.@Nullable Item find(LegId leg) {
        ShardHistory.Item item = usesEntries ? history.find(leg.key(AS_CHANGED)) : null;
        if (item == null && usesEntries) {
            item = history.find(leg.key(AS_SOLD));
        }
        return item != null ? item : findNamed(leg);
    }

    private ShardHistory.@Nullable Item findNamed(LegId leg) {
        return hasNamedLegs ? history.find(Funds.nameOf(leg.checkout(), leg.seller())) : null;
    }

    /** What has become of the funds in a leg's first record. */
    Funds latest(ShardHistory.Item first) {
        Funds sold = Funds.in(first);
        ShardHistory.Item later = first.kind() == Stored.DEFERRED_SALE
                ? history.find(AS_CHANGED + first.key().substring(1))
                : find(sold.leg());
        return later == null ? sold : Funds.in(later);
    }

    /** The leg's entries that {@link Journal#besideSales} doesn't list, other than its sale. */
    List<PlacedEntry> movesOf(LegId leg) {
        List<PlacedEntry> moves = new ArrayList<>();
        ShardHistory.Item sale = history.find(leg.key(AS_SOLD));
        if (sale != null) {
            history.scan(sale.next(), next -> {
                if (next.kind() == Stored.DEFERRAL) {
                    moves.add(PlacedEntry.at(history, next.position()));
                }
                return !EntryRecord.isEntry(next);
            });
        }
        ShardHistory.Item changed = history.find(leg.key(AS_CHANGED));
        if (changed != null && changed.kind() == Stored.RELEASE) {
            moves.add(PlacedEntry.at(history, changed.position()));
        }
        return moves;
    }

    /**
     * A page of the seller's legs that have something pending, newest first. Each currency's deferred sales form a list, and the legs from
     * below V0_5 another, so a place among them is a position in each.
     *
     * @param from it may come from a client
     */
    Reply pageOf(String seller, Positions from, int limit) {
        Trail named = namedLegsOf(seller);
        TreeSet<Long> heads = new TreeSet<>(from.all());
        if (heads.isEmpty()) {
            heads.add(named.newest());
            journal.balances().of(seller).forEach(accounts -> heads.add(accounts.lastDeferredSale()));
            heads.remove(Trail.NONE);
        } else if (!heads.stream()
                .allMatch(position -> Trail.startsRecord(history, position) && lists(history.read(position), seller))) {
            return Verdict.BAD_CURSOR;
        }
        List<Funds> page = new ArrayList<>();
        for (int left = MAX_LEGS_READ; left > 0 && !heads.isEmpty() && page.size() < limit; left--) {
            ShardHistory.Item item = history.read(heads.removeLast());
            boolean isSale = item.kind() == Stored.DEFERRED_SALE;
            heads.add(
                    isSale ? EntryRecord.deferredSaleBefore(item) : item.value().number());
            heads.remove(Trail.NONE);
            Funds funds = isSale
                    ? latest(item)
                    : Funds.in(requireNonNull(find(new LegId(item.value().text(), seller))));
            if (funds.isPending() && funds.amount() > 0) {
                page.add(funds);
            }
        }
        return Reply.of(out -> new Positions(List.copyOf(heads)).write(out.list(page, Funds::write)));
    }

    private boolean lists(ShardHistory.Item item, String seller) {
        return item.kind() == Stored.DEFERRED_SALE
                ? LegId.inKey(item.key()).seller().equals(seller)
                : item.key().equals(namedLegsOf(seller).key());
    }

    private Trail namedLegsOf(String seller) {
        return Trail.named(history, "f:" + seller);
    }

    @Override
    public void write(Encoder out) {
        if (usesEntries) {
            out.flag(hasNamedLegs);
        }
    }

    void load(Decoder in) {
        hasNamedLegs = !usesEntries || in.flag();
    }
}

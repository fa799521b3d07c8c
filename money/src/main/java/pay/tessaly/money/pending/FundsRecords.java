package pay.tessaly.money.pending;

import java.util.ArrayList;
import java.util.List;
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
import pay.tessaly.money.saga.Stored;

/**
 * Where one ledger shard keeps its deferred legs' {@link Funds}.
 *
 * <p>From V0_5 the usual leg has no record but its three entries. Its sale has one key, and stands for funds that are pending. Its
 * release has a second key, which overrules the first. Any other change is written whole under that second key. So the
 * look-up that each release needs usually misses, and reads nothing.
 *
 * <p>From V0_7 the usual leg has neither key: see {@link PlainLegs}.
 *
 * <p>Below V0_5 each change is written whole under {@link Funds#nameOf}, and a trail lists a seller's legs.
 */
final class FundsRecords implements Encodable {
    private static final char AS_SOLD = '<';
    private static final char AS_CHANGED = '>';

    private final ShardHistory history;
    private final Journal journal;
    private final UntoldReleases untold;
    private final PlainLegs plain;
    private boolean usesEntries;

    /** Whether legs may have been sold below V0_5. It only saves look-ups. */
    private boolean hasNamedLegs = true;

    FundsRecords(ShardHistory history, Journal journal, UntoldReleases untold, PlainLegs plain) {
        this.plain = plain;
        this.history = history;
        this.journal = journal;
        this.untold = untold;
    }

    void useEntries() {
        hasNamedLegs &= !journal.isEmpty();
        usesEntries = true;
    }

    boolean usesEntries() {
        return usesEntries;
    }

    /** The time that a change gets, which is that of its entry. */
    long timeOf(long nowMs) {
        return usesEntries ? Math.max(nowMs, journal.closedBeforeMs()) : nowMs;
    }

    /** Posts the leg's first sale, and returns its position. If it has had one, this posts nothing and returns 0. */
    long postIfFirst(Entry sale, long placedAtMs, long nowMs) {
        LegId leg = new LegId(sale.checkout(), sale.seller());
        if (findUnlessPast(leg, placedAtMs) != null) {
            return 0;
        }
        return usesEntries
                ? journal.post(sale, EntryRecord.deferredSale(leg.key(AS_SOLD)), nowMs)
                : journal.post(sale, nowMs);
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

    /** The same for funds that {@link PlainLegs} has just given as due, and that haven't changed. */
    void releasePlain(Funds released, Entry move, long nowMs) {
        untold.add(journal.post(move, EntryRecord.release(ShardHistory.NO_KEY, released::writeRelease), nowMs));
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

    /**
     * The leg's latest record, except that a plain leg's sale also stands for its timed release. It never waits for the store, so
     * it may miss such a sale once that release has its event.
     *
     * @param placedAtMs its checkout's, or 0 to find only what has a key
     */
    ShardHistory.@Nullable Item find(LegId leg, long placedAtMs) {
        ShardHistory.Item item = findByKey(leg);
        return item != null || placedAtMs == 0 ? item : plain.findSaleAtHand(leg, placedAtMs);
    }

    /** For a change of state. Unlike {@link #find}, it gives the same on every replica, whatever each has evicted. */
    ShardHistory.@Nullable Item findUnlessPast(LegId leg, long placedAtMs) {
        ShardHistory.Item found = find(leg, placedAtMs);
        return found == null || isPast(found) ? null : found;
    }

    /** The key of a leg's records after its sale. */
    static String keyOfChange(LegId leg) {
        return leg.key(AS_CHANGED);
    }

    /** Whether what {@link #find} gave is such a sale, and out of date. */
    private boolean isPast(ShardHistory.Item found) {
        return PlainLegs.isPlainSale(found) && plain.isPastItsTime(found, Funds.in(found));
    }

    /**
     * The latest record, from what {@link #find} gave.
     *
     * @param since a position, before which a release needn't be found
     */
    ShardHistory.@Nullable Item orItsRelease(ShardHistory.Item found, long since) {
        return isPast(found) ? plain.releaseOf(found, Funds.in(found), since) : found;
    }

    ShardHistory.@Nullable Item findByKey(LegId leg) {
        ShardHistory.Item item = usesEntries ? history.find(leg.key(AS_CHANGED)) : null;
        if (item == null && usesEntries) {
            item = history.find(leg.key(AS_SOLD));
        }
        return item != null ? item : findNamed(leg);
    }

    private ShardHistory.@Nullable Item findNamed(LegId leg) {
        return hasNamedLegs ? history.find(Funds.nameOf(leg.checkout(), leg.seller())) : null;
    }

    /** What has become of the funds in a leg's first record, if that has a key or the leg has changed. */
    Funds latest(ShardHistory.Item first) {
        return latest(Funds.in(first), first.kind() == Stored.DEFERRED_SALE);
    }

    Funds latest(Funds sold, boolean isInSale) {
        ShardHistory.Item later = isInSale ? history.find(sold.leg().key(AS_CHANGED)) : findByKey(sold.leg());
        return later == null ? sold : Funds.in(later);
    }

    /** What has become of the funds of any deferred sale, or null if its time has released them. */
    @Nullable
    Funds latestUnlessPast(ShardHistory.Item sale, Funds asSold) {
        return PlainLegs.isPlainSale(sale) && plain.isPastItsTime(sale, asSold) ? null : latest(asSold, true);
    }

    /** The entries of a sale's leg that {@link Journal#besideSales} doesn't list, other than the sale. */
    List<PlacedEntry> movesOf(PlacedEntry sold) {
        List<PlacedEntry> moves = new ArrayList<>();
        LegId leg = new LegId(sold.entry().checkout(), sold.entry().seller());
        ShardHistory.Item own = history.read(sold.position());
        ShardHistory.Item sale = PlainLegs.isPlainSale(own) ? own : history.find(leg.key(AS_SOLD));
        if (sale != null) {
            history.scan(sale.next(), next -> {
                if (next.kind() == Stored.DEFERRAL) {
                    moves.add(PlacedEntry.at(history, next.position()));
                }
                return !EntryRecord.isEntry(next);
            });
        }
        ShardHistory.Item changed = history.find(leg.key(AS_CHANGED));
        ShardHistory.Item last = changed != null ? changed : orItsRelease(own, 0);
        if (last != null && last.kind() == Stored.RELEASE) {
            moves.add(PlacedEntry.at(history, last.position()));
        }
        return moves;
    }

    Trail namedLegsOf(String seller) {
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

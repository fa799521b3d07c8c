package pay.tessaly.money.pending;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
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
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.PostedEntry;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.DeadlineIndex;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.PagesInUse;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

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
    private final PlainLegs plain;
    private final Consumer<Funds> onRelease;
    private long count;

    /** Null below V0_7, where no leg is plain either. */
    private @Nullable Cohorts cohorts;

    /** @param onRelease is told just before the entry of each release */
    public PendingFunds(ShardHistory history, Journal journal, Consumer<Funds> onRelease) {
        this.onRelease = onRelease;
        this.history = history;
        this.journal = journal;
        deadlines = new DeadlineIndex(history);
        plain = new PlainLegs(history, journal);
        untold = new UntoldReleases(history, plain.times());
        records = new FundsRecords(history, journal, untold, plain);
    }

    public void upgrade(FeatureLevel level) {
        if (level.atLeast(FeatureLevel.V0_5)) {
            records.useEntries();
            deadlines.shortenPages();
        }
        if (level.atLeast(FeatureLevel.V0_7) && cohorts == null) {
            cohorts = new Cohorts(count);
        }
    }

    /**
     * Posts an entry from a checkout shard, with what it does to its leg's pending funds.
     *
     * @param placedAtMs see {@link Entry#placedAtMs}
     */
    public void post(Entry entry, long placedAtMs, long nowMs) {
        Deferral deferral = entry.deferral();
        if (deferral != null && placedAtMs != 0 && sellPlain(entry, deferral, placedAtMs, nowMs)) {
            return;
        }
        long position = deferral == null ? 0 : records.postIfFirst(entry, placedAtMs, nowMs);
        if (position > 0) {
            open(entry, position, nowMs);
            return;
        }
        // Even a refund that costs the seller nothing gives the leg a key, since its later entries can find it no other
        // way.
        boolean mayConcern = deferral != null
                || placedAtMs != 0
                || (count > 0 && entry.kind() != EntryKind.SALE && earnedBy(entry) != 0);
        ShardHistory.Item found =
                mayConcern ? records.findUnlessPast(new LegId(entry.checkout(), entry.seller()), placedAtMs) : null;
        Funds known = found == null ? null : Funds.in(found);
        if (found != null
                && known != null
                && known.isPending()
                && known.currency().equals(entry.currency())) {
            noteChange(found, known);
            follow(known, entry, nowMs);
        } else {
            journal.post(entry, nowMs);
        }
        if (found == null && placedAtMs != 0) {
            plain.noteEntryBeforeSale(placedAtMs, records.timeOf(nowMs));
        }
    }

    /** Posts the sale and returns true, unless anything about it is unusual. */
    private boolean sellPlain(Entry sale, Deferral deferral, long placedAtMs, long nowMs) {
        long postedAtMs = records.timeOf(nowMs);
        long earned = earnedBy(sale);
        boolean isPlain = earned > 0 && deferral.payableAtMs() > nowMs && plain.takes(deferral, placedAtMs, postedAtMs);
        if (isPlain) {
            plain.sell(sale, deferral, earned, placedAtMs, postedAtMs);
            countSold(postedAtMs);
        }
        return isPlain;
    }

    private void noteChange(ShardHistory.Item found, Funds pending) {
        if (PlainLegs.isPlainSale(found)) {
            plain.noteChange(found, pending);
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
        countSold(funds.createdAtMs());
        if (deferral.hasTime()) {
            deadlines.add(deferral.payableAtMs(), position);
        }
    }

    private void countSold(long soldAtMs) {
        count++;
        if (cohorts != null) {
            cohorts.add(soldAtMs);
        }
    }

    /** A chargeback that came while its checkout was still capturing is posted ahead of the sale. */
    private long earnedBefore(Entry sale) {
        return changesOf(sale).values().stream()
                .mapToLong(PendingFunds::earnedBy)
                .sum();
    }

    /** The leg's entries so far that changed what it earns, by their positions. */
    private NavigableMap<Long, Entry> changesOf(Entry ofLeg) {
        NavigableMap<Long, Entry> changes = new TreeMap<>();
        journal.besideSales(ofLeg.checkout()).forEach(link -> {
            long position = link.number();
            ShardHistory.Item record = history.readIfAtHand(position);
            Entry earlier = record == null ? null : EntryRecord.read(record).entry();
            if (earlier != null
                    && concernsLaterSale(earlier)
                    && earlier.seller().equals(ofLeg.seller())
                    && earlier.currency().equals(ofLeg.currency())) {
                changes.put(position, earlier);
            }
        });
        return changes;
    }

    /** What this entry finds of its leg. Unless it is the sale, it must not be posted yet. */
    public LegChanges before(Entry entry) {
        ShardHistory.Item found = entry.kind() == EntryKind.SALE ? null : findFor(entry);
        Funds funds = found == null ? null : Funds.in(found);
        NavigableMap<Long, Entry> changes = changesOf(entry);
        long end = found == null || funds == null ? 0 : funds.isPending() ? Long.MAX_VALUE : found.position();
        return new LegChanges(
                funds,
                List.copyOf(changes.headMap(end).values()),
                List.copyOf(changes.tailMap(end).values()));
    }

    /** The funds of this entry's leg, or null unless they are pending. */
    public @Nullable Funds pendingAfter(Entry entry) {
        ShardHistory.Item found = findFor(entry);
        return found != null && Funds.in(found).isPending() ? Funds.in(found) : null;
    }

    private ShardHistory.@Nullable Item findFor(Entry entry) {
        return records.findUnlessPast(new LegId(entry.checkout(), entry.seller()), entry.placedAtMs());
    }

    /** Whether {@link #earnedBefore} counts this entry. Only those stay on the disk for it. */
    public static boolean concernsLaterSale(Entry entry) {
        return entry.kind() != EntryKind.SALE
                && entry.kind().cause() != EntryKind.Cause.PENDING_FUNDS
                && !entry.checkout().isEmpty()
                && earnedBy(entry) != 0;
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
    public Reply release(LegId leg, long placedAtMs, long nowMs, Effects effects) {
        ShardHistory.Item latest = findLatest(leg, placedAtMs, 0);
        if (latest == null) {
            return Reply.of(out -> out.flag(false));
        }
        Funds funds = Funds.in(latest);
        if (!funds.isPending()) {
            return releasedAs(funds, untold.has(latest));
        }
        effects.accepted(Act.of("funds.released", "").about(leg.checkout(), leg.seller()));
        noteChange(latest, funds);
        return releasedAs(release(funds, Funds.State.RELEASED_BY_CALL, nowMs), records.usesEntries());
    }

    /**
     * What {@link #release} would answer if the leg is released already, or else null. The leader answers those calls itself, since
     * their records may have left the disks.
     */
    public @Nullable Reply repeatOfRelease(LegId leg, long placedAtMs) {
        ShardHistory.Item latest = fetchLatest(leg, placedAtMs);
        return latest == null || Funds.in(latest).isPending() ? null : releasedAs(Funds.in(latest), untold.has(latest));
    }

    private static Reply releasedAs(Funds funds, boolean isUntold) {
        return Reply.of(out -> show(funds, isUntold).write(out.flag(true)));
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
        releasePlain(plain.takeDue(nowMs, limit - due.size()), nowMs);
    }

    private void releasePlain(List<PlainLegs.Due> due, long nowMs) {
        List<Entry> moves = new ArrayList<>(due.size());
        due.forEach(each -> moves.add(
                each.asSold().move(EntryKind.FUNDS_RELEASED, each.asSold().amount())));
        journal.balances().prefetch(moves);
        for (int leg = 0; leg < due.size(); leg++) {
            Funds asSold = due.get(leg).asSold();
            if (due.get(leg).hasChanged()) {
                release(records.latest(asSold, true), Funds.State.RELEASED_BY_TIME, nowMs);
            } else {
                records.releasePlain(countReleased(asSold, Funds.State.RELEASED_BY_TIME, nowMs), moves.get(leg), nowMs);
            }
        }
    }

    private Funds release(Funds funds, Funds.State how, long nowMs) {
        if (!funds.isPending()) {
            return funds;
        }
        Funds released = countReleased(funds, how, nowMs);
        records.release(released, nowMs);
        return released;
    }

    private Funds countReleased(Funds funds, Funds.State how, long nowMs) {
        onRelease.accept(funds);
        count--;
        if (cohorts != null) {
            cohorts.remove(funds.createdAtMs());
        }
        return funds.released(how, records.timeOf(nowMs));
    }

    public UntoldReleases untold() {
        return untold;
    }

    private ShardHistory.@Nullable Item findLatest(LegId leg, long placedAtMs, long since) {
        ShardHistory.Item found = records.find(leg, placedAtMs);
        return found == null ? null : records.orItsRelease(found, since);
    }

    /** For a read. Only a leg that isn't pending can make it wait for the store. */
    private ShardHistory.@Nullable Item fetchLatest(LegId leg, long placedAtMs) {
        ShardHistory.Item found = records.find(leg, placedAtMs);
        if (found == null && placedAtMs != 0) {
            found = plain.fetchSale(leg, placedAtMs);
        }
        return found == null ? null : records.orItsRelease(found, 0);
    }

    /** The releases whose events must come before those of the refunds that these entries belong to. */
    public List<Funds> untoldBefore(List<Entry> entries) {
        List<Funds> released = new ArrayList<>();
        for (Entry entry : entries) {
            // A release with no key can be found only by the refund's first entry. Any later one has a key.
            boolean isAsked = isOfRefund(entry.kind())
                    && (entry.kind() != EntryKind.REFUND_RESERVED || entry.placedAtMs() != 0)
                    && !untold.isEmpty();
            ShardHistory.Item latest = isAsked
                    ? findLatest(new LegId(entry.checkout(), entry.seller()), entry.placedAtMs(), untold.toldUpTo())
                    : null;
            if (latest != null && untold.has(latest) && !released.contains(Funds.in(latest))) {
                released.add(Funds.in(latest));
            }
        }
        return released;
    }

    public static boolean isOfRefund(EntryKind kind) {
        return kind.cause() == EntryKind.Cause.REFUND;
    }

    /** A leg's funds, followed by a flag only if their release may lack its event. */
    public Reply show(LegId leg, long placedAtMs) {
        ShardHistory.Item latest = fetchLatest(leg, placedAtMs);
        if (latest == null) {
            // The node that asks has yet to hear of V0_7, and so couldn't have found a plain leg.
            return placedAtMs == 0 && cohorts != null ? Verdict.JUST_UPGRADED : Verdict.NOT_FOUND;
        }
        return Reply.of(show(Funds.in(latest), untold.has(latest)));
    }

    private static Encodable show(Funds funds, boolean isUntold) {
        return out -> {
            funds.write(out);
            if (isUntold) {
                out.flag(true);
            }
        };
    }

    /** The seller's legs that have something pending, and then the {@link Positions} of the next page. */
    public Reply pageOf(String seller, Positions from, int limit) {
        long oldestMs = cohorts == null ? 0 : cohorts.oldestMs();
        return new PendingList(history, records, seller, journal.balances().of(seller), oldestMs).page(from, limit);
    }

    /** The entries that only a sale leads to. */
    public List<PlacedEntry> movesOf(PlacedEntry sale) {
        return sale.entry().deferral() == null ? List.of() : records.movesOf(sale);
    }

    public SettledLegs settled() {
        return new SettledLegs(
                untold.isEmpty() ? Long.MAX_VALUE : untold.toldUpTo(),
                plain.times().lastTold(untold.isEmpty()),
                deadlines.nextDueMs(),
                PagesInUse.of(deadlines.pages(), plain.times().pages()));
    }

    /** The legs that have yet to be released. */
    public long count() {
        return count;
    }

    /** No leg's time comes before this. */
    public long nextDueMs() {
        return Math.min(deadlines.nextDueMs(), plain.nextDueMs());
    }

    @Override
    public void write(Encoder out) {
        deadlines.write(out.number(count));
        records.write(out);
        if (cohorts != null) {
            cohorts.write(out);
            plain.write(out);
        }
    }

    public void load(Decoder in) {
        count = in.number();
        deadlines.load(in);
        records.load(in);
        if (cohorts != null) {
            cohorts.load(in);
            plain.load(in);
        }
    }
}

package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Transfer;
import pay.tessaly.load.plan.Ids;
import pay.tessaly.load.plan.Plan;

/**
 * Matches each entry to the leg, payout or refund that it is for, and to the gateway's operation, and counts it there.
 * Threads may add at once if each has all of a seller's entries.
 */
final class JournalFacts {
    /** When an entry can first have been posted, and from when every balance read must include it. */
    record Visibility(long possibleUs, long certainUs) {}

    final TimedFunds funds;
    final RiskyEntries risky = new RiskyEntries();
    private final History history;
    private final Plan plan;
    private final GatewayFacts gateway;
    private final long skewUs;
    private final long aloneSinceUs;
    private final Counts ofLegs;
    private final Counts ofTransfers;
    private final AtomicLongArray lastPostedUs;
    private final long[] transferPostedUs;
    private final Transfer.@Nullable Returned[] returned;
    private final LongAdder strangers = new LongAdder();
    private boolean isWhole = true;

    /** Each owner has three kinds of entry, which are consecutive in {@link EntryKind}. */
    private static final class Counts {
        private static final int KINDS = 3;

        private final byte[][] counts;

        Counts(int owners) {
            counts = new byte[KINDS][owners];
        }

        void add(int owner, EntryKind kind) {
            counts[kind.ordinal() % KINDS][owner] = (byte) Math.min(get(owner, kind) + 1, Byte.MAX_VALUE);
        }

        int get(int owner, EntryKind kind) {
            return counts[kind.ordinal() % KINDS][owner];
        }
    }

    JournalFacts(History history, GatewayFacts gateway, long skewUs, long aloneSinceUs) {
        this.aloneSinceUs = aloneSinceUs;
        this.history = history;
        this.gateway = gateway;
        this.skewUs = skewUs;
        plan = history.plan();
        funds = new TimedFunds(plan, skewUs);
        ofLegs = new Counts(plan.legs());
        ofTransfers = new Counts(history.transferCount());
        lastPostedUs = new AtomicLongArray(plan.checkouts());
        transferPostedUs = new long[history.transferCount()];
        returned = new Transfer.Returned[history.transferCount()];
    }

    Visibility add(JournalEntry entry) {
        if (GatewayFees.isFee(entry)) {
            gateway.fees.add(entry);
            return unclaimed(entry);
        }
        if (plan.ids().isMarketOrder(entry.checkout())) {
            return new Visibility(unclaimed(entry).possibleUs(), gateway.market.add(entry));
        }
        if (plan.ids().isRiskySeller(entry.seller())) {
            risky.add(entry);
            return unclaimed(entry);
        }
        String transferId = transferId(entry);
        int number = transferId.isEmpty()
                ? plan.ids().number(entry.checkout(), plan.checkouts())
                : plan.ids().number(transferId, history.transferCount());
        EntryKind kind = EntryKind.named(entry.kind());
        if (number == Ids.OTHER_RUN) {
            strangers.add(entry.postedUs() > aloneSinceUs ? 1 : 0);
            return unclaimed(entry);
        }
        if (number == Ids.OTHER_PART) {
            return unclaimed(entry);
        }
        if (number >= 0 && movesFunds(entry)) {
            return addToFunds(number, entry);
        }
        if (number == Ids.MALFORMED || kind == null) {
            return unexpected(entry);
        }
        return transferId.isEmpty() ? addToCheckout(number, kind, entry) : addToTransfer(number, kind, entry);
    }

    int partOf(JournalEntry entry) {
        if (GatewayFees.isFee(entry)) {
            return plan.part().ownerOf(entry.gatewayOperation().hashCode());
        }
        return plan.ids().isRiskySeller(entry.seller())
                ? plan.ids().partOfRiskySeller(entry.seller())
                : plan.ids().partOf(entry.checkout(), transferId(entry));
    }

    private static String transferId(JournalEntry entry) {
        return movesFunds(entry) ? "" : entry.payout().isEmpty() ? entry.refund() : entry.payout();
    }

    private static boolean movesFunds(JournalEntry entry) {
        return entry.kind().startsWith("funds_");
    }

    private Visibility addToFunds(int checkout, JournalEntry entry) {
        int leg = plan.legOf(checkout, entry.seller());
        if (leg < 0 || !plan.isDeferred(leg)) {
            return unexpected(entry);
        }
        long certainUs = funds.awaitsDeferral(leg) ? history.checkouts().seenFinalUs(checkout) : NEVER;
        if (!funds.move(checkout, leg, entry)) {
            history.findings().broken(Promise.OVERDRAFT, "its leg's pending funds don't allow " + entry);
        }
        return new Visibility(unclaimed(entry).possibleUs(), certainUs);
    }

    /** What its time alone says. Only the part that caused an entry knows when it was acknowledged. */
    Visibility unclaimed(JournalEntry entry) {
        return new Visibility(entry.postedUs() - skewUs, entry.postedUs() < -skewUs ? -NEVER : NEVER);
    }

    private Visibility unexpected(JournalEntry entry) {
        history.findings().broken(Promise.ENTRIES, "nothing that was sent calls for " + entry);
        return unclaimed(entry);
    }

    private Visibility addToCheckout(int checkout, EntryKind kind, JournalEntry entry) {
        int leg = plan.legOf(checkout, entry.seller());
        if (leg < 0 || kind.compareTo(EntryKind.CAPTURE_REVERSED) > 0) {
            return unexpected(entry);
        }
        ofLegs.add(leg, kind);
        if (kind == EntryKind.SALE) {
            funds.sell(checkout, leg, entry);
        }
        lastPostedUs.accumulateAndGet(checkout, entry.postedUs(), Math::max);
        checkPostings(
                entry,
                plan.currency(checkout),
                kind.postings(entry.seller(), plan.amount(leg), plan.fee(leg), plan.tax(leg)));
        checkOperation(entry, kind == EntryKind.CAPTURE_REVERSED ? gateway.reversals : gateway.captures, leg);
        // A sale waits for every capture of its checkout.
        long possibleUs = kind == EntryKind.SALE
                ? Math.max(plan.scheduledUs(checkout), gateway.checkouts.lastMoneyUs(checkout) - skewUs)
                : plan.scheduledUs(checkout);
        return new Visibility(possibleUs, history.checkouts().seenFinalUs(checkout));
    }

    private Visibility addToTransfer(int number, EntryKind kind, JournalEntry entry) {
        Transfer transfer = history.transfer(number);
        boolean fits = switch (transfer) {
            case Transfer.Payout _ ->
                entry.kind().startsWith("payout_") && !entry.payout().isEmpty();
            case Transfer.Refund refund ->
                entry.kind().startsWith("refund_")
                        && entry.checkout().equals(plan.ids().of(refund.checkout()));
        };
        if (!fits || !entry.seller().equals(Ids.seller(transfer.seller()))) {
            return unexpected(entry);
        }
        ofTransfers.add(number, kind);
        transferPostedUs[number] = Math.max(transferPostedUs[number], entry.postedUs());
        if (kind == EntryKind.REFUND_RESERVED) {
            returned[number] = new Transfer.Returned(debited(entry, Accounts.FEES), debited(entry, Accounts.TAX));
        }
        Transfer.Returned shares = returned[number];
        checkPostings(
                entry,
                transfer.currency(),
                kind.postings(
                        entry.seller(),
                        transfer.amount(),
                        shares == null ? 0 : shares.fee(),
                        shares == null ? 0 : shares.tax()));
        if (kind == EntryKind.REFUND_PAID || kind == EntryKind.PAYOUT_PAID) {
            checkOperation(entry, gateway.transferred, number);
        }
        Sightings seen = history.transfers();
        return new Visibility(
                seen.firstUnrefusedUs(number),
                kind == EntryKind.PAYOUT_RESERVED ? seen.firstSeenUs(number) : seen.seenFinalUs(number));
    }

    private static long debited(JournalEntry entry, String account) {
        return entry.postings().stream()
                .filter(posting -> posting.account().equals(account))
                .mapToLong(Posting::debit)
                .sum();
    }

    private void checkPostings(JournalEntry entry, String currency, List<Posting> expected) {
        int listed = 0;
        boolean allThere = true;
        for (Posting posting : expected) {
            if (posting.debit() != 0 || posting.credit() != 0) {
                listed++;
                allThere &= entry.postings().contains(posting);
            }
        }
        if (!allThere || listed != entry.postings().size() || !entry.currency().equals(currency)) {
            history.findings().broken(Promise.ENTRIES, entry + " should have, in " + currency + ", " + expected);
        }
    }

    private void checkOperation(JournalEntry entry, Movements movements, int index) {
        if (!movements.isOperation(index, entry.gatewayOperation())) {
            history.findings().broken(Promise.CLEARING, "the gateway has no such succeeded operation for " + entry);
        }
    }

    void markPartlyRead() {
        isWhole = false;
    }

    /** If it isn't, an entry that seems to be missing may just not have been read. */
    boolean isWhole() {
        return isWhole;
    }

    int ofLeg(int leg, EntryKind kind) {
        return ofLegs.get(leg, kind);
    }

    int ofTransfer(int number, EntryKind kind) {
        return ofTransfers.get(number, kind);
    }

    /** When the checkout's last entry was posted, or 0. */
    long lastPostedUs(int checkout) {
        return lastPostedUs.get(checkout);
    }

    /** When the payout's or refund's last entry was posted, or 0. */
    long transferPostedUs(int number) {
        return transferPostedUs[number];
    }

    /** The fee and tax in a refund's {@code refund_reserved}. */
    Transfer.@Nullable Returned returned(int refund) {
        return returned[refund];
    }

    /** Entries posted during the run for resources that aren't the run's. */
    long strangers() {
        return strangers.sum();
    }
}

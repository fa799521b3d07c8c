package pay.tessaly.money.pending;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.EntryScan;
import pay.tessaly.money.saga.Stored;

/**
 * Holds the pending account against the legs. Each record of a leg's {@link Funds} must have what the entries before it have
 * left in that account for the leg, and each entry that changes the account must be followed by its leg's record. If too many
 * legs are pending at once for the memory allowed, it leaves some to further passes over the history.
 */
public final class FundsCheck {
    private static final int MAX_FAULTS = 10;
    private static final int BYTES_PER_LEG = 300;

    private record Leg(String checkout, String seller, String currency) {
        static Leg of(Funds funds) {
            return new Leg(funds.checkout(), funds.seller(), funds.currency());
        }

        @Override
        public String toString() {
            return "the pending " + currency + " funds of seller " + seller + " in checkout " + checkout;
        }
    }

    /** One of so many equal parts of the legs. */
    private record Part(int index, int of) {
        boolean has(Leg leg) {
            return of == 1 || HashRange.of("funds:" + leg.checkout + '#' + leg.seller, of) == index;
        }
    }

    private final long maxLegs;
    private final Map<Leg, Long> inAccount = new HashMap<>();
    private final ArrayDeque<Part> left = new ArrayDeque<>();
    private final List<String> faults = new ArrayList<>();
    private @Nullable Part part = new Part(0, 1);
    private final EntryScan entries = new EntryScan();
    private @Nullable Leg recordDue;
    private @Nullable Funds sold;

    /** @param maxBytes about how much memory it may take */
    public FundsCheck(long maxBytes) {
        maxLegs = Math.max(2, maxBytes / BYTES_PER_LEG);
    }

    /** Takes each record of the history in order, and leaves its value unread. */
    public void add(ShardHistory.Item item) {
        Part present = part;
        if (present == null) {
            return;
        }
        try {
            if (EntryRecord.isEntry(item)) {
                addEntry(entries.read(item).entry(), present);
            }
            switch (item.kind()) {
                case Stored.DEFERRED_SALE -> {
                    sold = Funds.in(item.fork());
                    expectRecordOf(sold.amount() == 0 ? null : Leg.of(sold));
                }
                case Stored.DEFERRAL -> {
                    // Otherwise the sale doesn't stand for the funds, and a record of them must follow.
                    if (sold != null
                            && sold.amount()
                                    == entries.read(item).entry().split().amount()) {
                        compare(sold);
                    }
                }
                case Stored.PENDING_FUNDS, Stored.RELEASED_FUNDS, Stored.RELEASE, Stored.BARE_RELEASE ->
                    compare(Funds.in(item.fork()));
                default -> {}
            }
        } catch (MalformedException | IllegalStateException unreadable) {
            if (!EntryRecord.isEntry(item)) {
                fault("the record at byte " + item.position() + " can't be read: " + unreadable.getMessage());
            }
        }
    }

    private void addEntry(Entry entry, Part present) {
        long change = entry.changeOf(Account.PENDING);
        if (change == 0) {
            return;
        }
        Leg leg = new Leg(entry.checkout(), entry.seller(), entry.currency());
        expectRecordOf(leg);
        if (present.has(leg)) {
            inAccount.merge(leg, change, (before, more) -> before + more == 0 ? null : before + more);
        }
        if (inAccount.size() > maxLegs) {
            Part half = new Part(2 * present.index, 2 * present.of);
            left.add(new Part(half.index + 1, half.of));
            inAccount.keySet().removeIf(each -> !half.has(each));
            part = half;
        }
    }

    private void compare(Funds funds) {
        Leg leg = Leg.of(funds);
        if (leg.equals(recordDue)) {
            recordDue = null;
        }
        long recorded = funds.isPending() ? funds.amount() : 0;
        long posted = inAccount.getOrDefault(leg, 0L);
        if (requireNonNull(part).has(leg) && recorded != posted) {
            fault(leg + " are " + recorded + ", but the pending account has " + posted + " for them");
        }
    }

    private void expectRecordOf(@Nullable Leg next) {
        if (recordDue != null && !recordDue.equals(next)) {
            fault(recordDue + " changed in the pending account, but not in their record");
        }
        recordDue = next;
    }

    /** Follows the last record. Returns whether the history must be added once more. */
    public boolean startNextPass() {
        expectRecordOf(null);
        inAccount.clear();
        part = left.poll();
        return part != null;
    }

    private void fault(String what) {
        if (faults.size() < MAX_FAULTS && !faults.contains(what)) {
            faults.add(what);
        }
    }

    public List<String> faults() {
        return faults;
    }
}

package pay.tessaly.money.pending;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.Text;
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

    private record Leg(String checkout, String seller, String currency) {
        static Leg of(Funds funds) {
            return new Leg(funds.checkout(), funds.seller(), funds.currency());
        }

        LegAmounts.Key key() {
            Text name = Text.of(checkout + '#' + seller + '#' + currency);
            return new LegAmounts.Key(ByteHash.of(name, 1), ByteHash.of(name, 1L << Integer.SIZE));
        }

        @Override
        public String toString() {
            return "the pending " + currency + " funds of seller " + seller + " in checkout " + checkout;
        }
    }

    private final LegAmounts inAccount;
    private final List<String> faults = new ArrayList<>();
    private final EntryScan entries;
    private @Nullable Leg recordDue;
    private @Nullable Funds sold;
    private boolean isOver;

    /** @param maxBytes about how much memory it may take. A pending leg takes 16 to 32 bytes */
    public FundsCheck(EntryScan entries, long maxBytes) {
        this.entries = entries;
        inAccount = new LegAmounts(maxBytes);
    }

    /** Takes each record of the history in order, and leaves its value unread. */
    public void add(ShardHistory.Item item) {
        if (isOver) {
            return;
        }
        try {
            if (EntryRecord.isEntry(item)) {
                addEntry(entries.read(item).entry());
            }
            switch (item.kind()) {
                case Stored.DEFERRED_SALE -> {
                    sold = Funds.in(item);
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
                    compare(Funds.in(item));
                default -> {}
            }
        } catch (MalformedException | IllegalStateException unreadable) {
            if (!EntryRecord.isEntry(item)) {
                fault("the record at byte " + item.position() + " can't be read: " + unreadable.getMessage());
            }
        }
    }

    private void addEntry(Entry entry) {
        long change = entry.changeOf(Account.PENDING);
        if (change == 0) {
            return;
        }
        Leg leg = new Leg(entry.checkout(), entry.seller(), entry.currency());
        expectRecordOf(leg);
        inAccount.add(leg.key(), change);
    }

    private void compare(Funds funds) {
        Leg leg = Leg.of(funds);
        if (leg.equals(recordDue)) {
            recordDue = null;
        }
        long recorded = funds.isPending() ? funds.amount() : 0;
        long posted = recorded + inAccount.excessOver(leg.key(), recorded);
        if (recorded != posted) {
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
        isOver = !inAccount.startNextPass();
        return !isOver;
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

package pay.tessaly.money.journal;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.AccountsOnDisk.Name;
import pay.tessaly.money.saga.Stored;

/**
 * One pass of a {@link JournalCheck} over one part of the sellers. It recomputes their accounts, and compares them with
 * their markers, their records in the history and their rows in the image.
 */
final class AccountCheck {
    private final int part;
    private final int parts;
    private final Consumer<String> fault;
    private final AccountTable accounts = new AccountTable();

    /** Rows whose present totals the replica has, in a record or in its image. */
    private final BitSet saved = new BitSet();

    /** Rows that a payout run would come to. */
    private final BitSet listed = new BitSet();

    private @Nullable SellerAccounts markerDue;
    private boolean lastEntryWasOwn = true;
    private long lastPostedAtMs;

    AccountCheck(int part, int parts, Consumer<String> fault) {
        this.part = part;
        this.parts = parts;
        this.fault = fault;
    }

    /** The prefix keeps this apart from the hash that chose the shard. */
    private boolean owns(String seller) {
        return parts == 1 || HashRange.of("check:" + seller, parts) == part;
    }

    void addEntry(ShardHistory.Item item, PostedEntry posted) {
        if (markerDue != null) {
            fault(item, "stands where a marker should be");
        }
        markerDue = null;
        Entry entry = posted.entry();
        lastPostedAtMs = posted.postedAtMs();
        if (!entry.funding().isEmpty()) {
            entry.fundingPostings().stream()
                    .filter(posting -> owns(posting.party()))
                    .forEach(
                            posting -> change(posting.party(), entry.currency()).post(posting, item.position()));
        }
        lastEntryWasOwn = owns(entry.seller());
        if (!lastEntryWasOwn) {
            return;
        }
        SellerAccounts own = accounts.withRoomFor(entry, change(entry.seller(), entry.currency()));
        boolean isListed = true;
        if (item.kind() == Stored.DEFERRED_SALE) {
            isListed = entry.deferral() != null && EntryRecord.deferredSaleBefore(item) == own.lastDeferredSale();
            own.listDeferredSale(item.position());
        }
        if (!isListed || posted.backBytes() != own.backBytesFrom(item.position())) {
            fault(item, "doesn't follow the entries before it");
        }
        own.post(entry, item.position());
        if (entry.kind().cause() == EntryKind.Cause.RESERVE
                && own.totals().balance(Account.RESERVE).signum() < 0) {
            fault(item, "takes more from a reserve than is in it");
        }
        markerDue = own.isAtMarker() ? own : null;
    }

    /** The party's row, which the replica must then save again. */
    private SellerAccounts change(String party, String currency) {
        int row = accounts.rowOf(party, currency);
        if (row == AccountTable.ABSENT) {
            return accounts.open(AccountNames.of(party, currency));
        }
        saved.clear(row);
        return accounts.get(row);
    }

    void checkMarker(ShardHistory.Item item) {
        SellerAccounts own = markerDue;
        markerDue = null;
        if (lastEntryWasOwn
                && (own == null
                        || !own.markerKey().equals(item.key())
                        || !Arrays.equals(
                                Marker.read(item.value()).toBytes(),
                                own.marker(lastPostedAtMs).toBytes()))) {
            fault(item, "is a marker that doesn't match its seller's entries");
        }
    }

    /** @param numbers the totals that the replica has for the accounts, which are read past in any case */
    void compare(Name name, Decoder numbers) {
        var stored = SellerAccounts.empty(name.seller(), name.currency()).load(numbers);
        // It is only a preference, and the entries don't say since when it has been noted.
        stored.setHome(0);
        if (!owns(name.seller())) {
            return;
        }
        int row = accounts.rowOf(name.seller(), name.currency());
        if (row == AccountTable.ABSENT || !Arrays.equals(accounts.get(row).toBytes(), stored.toBytes())) {
            fault.accept(describe(name) + " don't match the entries");
        }
        if (row != AccountTable.ABSENT) {
            saved.set(row);
        }
    }

    void noteListed(Name name) {
        if (owns(name.seller())) {
            int row = accounts.rowOf(name.seller(), name.currency());
            if (row == AccountTable.ABSENT || listed.get(row)) {
                fault.accept(describe(name) + " are listed twice, or have no entries");
            } else {
                listed.set(row);
            }
        }
    }

    /** Returns how many accounts this part has. */
    int finish() {
        int row = Math.min(saved.nextClearBit(0), listed.nextClearBit(0));
        if (row < accounts.size()) {
            SellerAccounts lost = accounts.get(row);
            fault.accept(describe(new Name(lost.seller(), lost.currency())) + " are missing, or out of date");
        }
        return accounts.size();
    }

    private static String describe(Name name) {
        return "the " + name.currency() + " balances of seller " + name.seller();
    }

    private void fault(ShardHistory.Item item, String what) {
        fault.accept("the record at byte " + item.position() + ' ' + what);
    }
}

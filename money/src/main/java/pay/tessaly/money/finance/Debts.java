package pay.tessaly.money.finance;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** Posts each repayment and write-off once. No new one can take a balance above zero, so neither makes money that can be paid out. */
record Debts(ShardHistory history, Journal journal) {
    @Nullable
    DebtSettlement find(EntryKind kind, String seller, String id) {
        ShardHistory.Item item = history.find(keyOf(kind, seller, id));
        return item == null ? null : DebtSettlement.read(item.value());
    }

    /** @param wasLost by a restore. Its debt may have yet to come back, or be covered already by later sales */
    Reply settle(Entry entry, String reason, boolean wasLost, long nowMs, Effects effects) {
        DebtSettlement known = find(entry.kind(), entry.seller(), entry.transfer());
        if (known != null) {
            Entry first = known.placed().entry();
            boolean isSame = first.currency().equals(entry.currency())
                    && first.split().equals(entry.split())
                    && known.reason().equals(reason);
            return isSame ? Reply.of(known) : Verdict.ID_REUSED;
        }
        long amount = entry.split().amount();
        if (!wasLost
                && journal.sellerTotals(entry.seller(), entry.currency())
                                .balance(Account.PAYABLE)
                                .add(BigInteger.valueOf(amount))
                                .signum()
                        > 0) {
            return Verdict.EXCEEDS_DEBT;
        }
        var settled = new DebtSettlement(PlacedEntry.at(history, journal.post(entry, nowMs)), reason);
        history.append(Stored.DEBT_SETTLEMENT, keyOf(entry.kind(), entry.seller(), entry.transfer()), settled);
        effects.accepted(
                Act.of(entry.kind() == EntryKind.DEBT_REPAID ? "debt.repaid" : "debt.written_off", entry.transfer())
                        .about("", entry.seller())
                        .worth(entry.currency(), amount));
        return Reply.of(settled);
    }

    private static String keyOf(EntryKind kind, String seller, String id) {
        return (kind == EntryKind.DEBT_REPAID ? "^repayment:" : "^write-off:") + Saga.key(seller, id);
    }
}

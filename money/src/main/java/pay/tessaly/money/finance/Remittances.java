package pay.tessaly.money.finance;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/**
 * Tax is collected on every ledger shard, but remitted only on the home shard, whose own slice goes negative. So a
 * remittance is one entry, and no two of them can count on the same tax.
 */
public final class Remittances {
    private final Filed<Remittance> filed;
    private final Journal journal;
    final Trail ids;

    Remittances(ShardHistory history, Journal journal) {
        filed = new Filed<>(history, "tax", Remittance::read);
        ids = Trail.named(history, "tax");
        this.journal = journal;
    }

    /**
     * The tax ever collected and not given back, from two reads of all shards, one after the other. A read isn't of
     * one instant, but credits and debits only grow, so this is at most what was true between the two.
     */
    public static BigInteger collected(Totals earlier, Totals later) {
        return earlier.credits(Account.TAX)
                .subtract(later.debits(Account.TAX))
                .add(later.credits(Account.TAX_REMITTED));
    }

    @Nullable
    Remittance find(String id) {
        return filed.find(id);
    }

    Reply remit(FinanceCommand.Remit asked, boolean mayFail, long nowMs) {
        Remittance known = filed.find(asked.id());
        if (known != null) {
            return known.currency().equals(asked.currency()) && known.amount() == asked.amount()
                    ? Reply.of(known)
                    : Verdict.ID_REUSED;
        }
        BigInteger remitted = journal.shardTotals()
                .getOrDefault(asked.currency(), Totals.ofAllAccounts())
                .credits(Account.TAX_REMITTED);
        long position = Remittance.REFUSED;
        if (remitted.add(BigInteger.valueOf(asked.amount())).compareTo(asked.collected()) <= 0) {
            Split amount = Split.whole(asked.amount());
            position = journal.post(
                    new Entry(EntryKind.TAX_REMITTED, "", asked.currency(), amount, "", asked.id(), ""), nowMs);
        } else if (!mayFail) {
            return Verdict.WOULD_FAIL;
        }
        var remittance = new Remittance(asked.id(), asked.currency(), asked.amount(), asked.keyName(), nowMs, position);
        filed.add(asked.id(), remittance);
        ids.add(out -> out.text(asked.id()));
        return Reply.of(remittance);
    }
}

package pay.tessaly.money.statement;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Encodable;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.saga.Saga;

/** One step through a shard's accounts, for the payouts of a run. A list of them would cost each payout one more record. */
final class RunPayouts {
    /** A step runs on the shard's reactor in one go, and each account takes a look-up. */
    private static final int MAX_STEP_ACCOUNTS = 500;

    private RunPayouts() {}

    /** Gives the payouts, and then the row to go on from, or 0 after the last. A seller's parts stay together, even beyond the limit. */
    static Encodable search(Ledger ledger, LedgerQuery.PayoutsOfRun query) {
        List<SellerAccounts> accounts = ledger.journal().balances().inOrderOpened();
        List<Encodable> found = new ArrayList<>();
        int row = query.row();
        for (; row < accounts.size() && row - query.row() < MAX_STEP_ACCOUNTS && found.size() < query.limit(); row++) {
            SellerAccounts each = accounts.get(row);
            String id = Run.PAYOUT_PREFIX + query.run();
            while (each.currency().equals(query.currency()) && ledger.isMadeByRun(Saga.key(each.seller(), id))) {
                found.add(LedgerQuery.payout(ledger, Saga.key(each.seller(), id)));
                id = Run.payoutAfter(id);
            }
        }
        int nextRow = row < accounts.size() ? row : 0;
        return out -> out.list(found, Encodable::write).number(nextRow);
    }
}

package pay.tessaly.money.statement;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Totals;

/**
 * One step of the search of a shard's accounts for payable balances below zero. A search costs a posting nothing,
 * where an index would have to look at each.
 *
 * @param nextRow where to go on from, or 0 after the last account
 */
public record Debts(List<Debt> found, int nextRow) implements Encodable {
    /** A step runs on the shard's reactor, in one go. */
    private static final int MAX_STEP_ACCOUNTS = 8000;

    public record Debt(String seller, String currency, Totals totals) {}

    static Debts search(List<SellerAccounts> accounts, LedgerQuery.InDebt query) {
        List<Debt> found = new ArrayList<>();
        int row = query.row();
        for (int left = MAX_STEP_ACCOUNTS; left > 0 && row < accounts.size() && found.size() < query.limit(); row++) {
            SellerAccounts each = accounts.get(row);
            left -= each.costOfReading();
            if ((query.currency().isEmpty() || query.currency().equals(each.currency()))
                    && each.totals().balance(Account.PAYABLE).signum() < 0) {
                found.add(new Debt(each.seller(), each.currency(), each.totals()));
            }
        }
        return new Debts(found, row < accounts.size() ? row : 0);
    }

    @Override
    public void write(Encoder out) {
        out.list(found, (debt, to) -> debt.totals.write(to.text(debt.seller).text(debt.currency)))
                .number(nextRow);
    }

    public static Debts read(Decoder in) {
        return new Debts(
                in.list(from ->
                        new Debt(from.text(), from.text(), Totals.ofSeller().load(from))),
                in.count());
    }
}

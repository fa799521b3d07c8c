package pay.tessaly.money.statement;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Totals;

/**
 * One step through a shard's accounts: all of them, or those whose payable balance is below zero. A search costs a posting nothing,
 * where an index would have to look at each.
 *
 * @param nextRow where to go on from, or 0 after the last account
 */
public record AccountPage(List<Row> found, int nextRow) implements Encodable {
    /** A step runs on the shard's reactor, in one go. */
    private static final int MAX_STEP_ACCOUNTS = 8000;

    public record Row(String seller, String currency, Totals totals) {
        public static Row read(Decoder in) {
            return new Row(in.text(), in.text(), Totals.ofSeller().load(in));
        }
    }

    static AccountPage search(List<SellerAccounts> accounts, LedgerQuery.Accounts query) {
        List<Row> found = new ArrayList<>();
        int row = query.row();
        for (int left = MAX_STEP_ACCOUNTS; left > 0 && row < accounts.size() && found.size() < query.limit(); row++) {
            SellerAccounts each = accounts.get(row);
            left -= each.costOfReading();
            if (Party.isSeller(each.seller())
                    && (query.currency().isEmpty() || query.currency().equals(each.currency()))
                    && (!query.onlyInDebt()
                            || each.totals().balance(Account.PAYABLE).signum() < 0)) {
                found.add(new Row(each.seller(), each.currency(), each.totals()));
            }
        }
        return new AccountPage(found, row < accounts.size() ? row : 0);
    }

    @Override
    public void write(Encoder out) {
        out.list(found, (row, to) -> row.totals.write(to.text(row.seller).text(row.currency)))
                .number(nextRow);
    }

    public static AccountPage read(Decoder in) {
        return new AccountPage(in.list(Row::read), in.count());
    }
}

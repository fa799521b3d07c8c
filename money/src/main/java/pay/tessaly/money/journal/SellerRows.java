package pay.tessaly.money.journal;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which of a shard's accounts are sellers' in each currency. Only reads fill it, so it is no part of the shard's state. */
public final class SellerRows {
    /** One call holds its reactor for a few milliseconds. */
    private static final int MAX_COST = 100_000;

    private final List<SellerAccounts> accounts;
    private final Map<String, BitSet> byCurrency = new HashMap<>();
    private int known;

    SellerRows(List<SellerAccounts> accounts) {
        this.accounts = accounts;
    }

    /** Reads some more of the accounts that it has yet to see. */
    public void catchUp() {
        for (int left = MAX_COST; left > 0 && known < accounts.size(); known++) {
            SellerAccounts next = accounts.get(known);
            left -= next.costOfReading();
            if (Party.isSeller(next.seller())) {
                byCurrency.computeIfAbsent(next.currency(), _ -> new BitSet()).set(known);
            }
        }
    }

    public boolean knowsFirst(int rows) {
        return known >= rows;
    }

    public int countInFirst(int rows, String currency) {
        return byCurrency.getOrDefault(currency, new BitSet()).get(0, rows).cardinality();
    }
}

package pay.tessaly.money.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** What one shard's entries add up to: for each seller, and for the shard. */
public final class Balances implements Encodable {
    private final Map<String, SellerAccounts> bySeller = new HashMap<>();
    private final List<SellerAccounts> inOrderOpened = new ArrayList<>();
    private final Map<String, Totals> byCurrency = new TreeMap<>();

    Balances() {}

    public @Nullable SellerAccounts find(String seller, String currency) {
        SellerAccounts accounts = bySeller.get(seller);
        while (accounts != null && !accounts.currency().equals(currency)) {
            accounts = accounts.other;
        }
        return accounts;
    }

    SellerAccounts findOrOpen(String seller, String currency) {
        SellerAccounts accounts = find(seller, currency);
        if (accounts == null) {
            Totals shardTotals = byCurrency.computeIfAbsent(currency, _ -> Totals.ofAllAccounts());
            accounts = new SellerAccounts(seller, currency.intern(), shardTotals, bySeller.get(seller));
            bySeller.put(seller, accounts);
            inOrderOpened.add(accounts);
        }
        return accounts;
    }

    /** One for each currency that the seller has used, in alphabetical order. */
    public List<SellerAccounts> of(String seller) {
        List<SellerAccounts> all = new ArrayList<>();
        for (SellerAccounts accounts = bySeller.get(seller); accounts != null; accounts = accounts.other) {
            all.add(accounts);
        }
        all.sort(Comparator.comparing(SellerAccounts::currency));
        return all;
    }

    /** It only grows at its end, so an index into it stays good. */
    public List<SellerAccounts> inOrderOpened() {
        return Collections.unmodifiableList(inOrderOpened);
    }

    Map<String, Totals> byCurrency() {
        return Collections.unmodifiableMap(byCurrency);
    }

    @Override
    public void write(Encoder out) {
        Journal.writeTotals(byCurrency, out);
        out.list(inOrderOpened, SellerAccounts::write);
    }

    void load(Decoder in) {
        Journal.addTotals(in, byCurrency);
        in.list(from -> findOrOpen(from.text(), from.text()).load(from));
    }
}

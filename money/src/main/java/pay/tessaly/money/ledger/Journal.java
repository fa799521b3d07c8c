package pay.tessaly.money.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Stored;

/** One shard's entries, and the balances that they add up to. Posting is the only way to change either. */
public final class Journal implements Encodable {
    /** A seller's accounts in one currency. Few sellers have a second currency, so those form a chain. */
    private record SellerAccounts(
            String seller,
            String currency,
            Totals totals,
            @Nullable SellerAccounts other) {}

    private final Archive archive;
    private final Map<String, SellerAccounts> bySeller = new HashMap<>();
    private final List<SellerAccounts> inOrderOpened = new ArrayList<>();
    private final Map<String, Totals> byCurrency = new TreeMap<>();
    private long lastPostedAtMs;

    Journal(Archive archive) {
        this.archive = archive;
    }

    void post(Entry entry, long nowMs) {
        lastPostedAtMs = Math.max(lastPostedAtMs, nowMs);
        archive.append(Stored.JOURNAL_ENTRY, Archive.NO_KEY, new PostedEntry(lastPostedAtMs, entry));
        SellerAccounts accounts = find(entry.seller(), entry.currency());
        (accounts == null ? open(entry.seller(), entry.currency()) : accounts).totals.post(entry);
        byCurrency
                .computeIfAbsent(entry.currency(), _ -> Totals.ofAllAccounts())
                .post(entry);
    }

    public Totals sellerTotals(String seller, String currency) {
        SellerAccounts accounts = find(seller, currency);
        return accounts == null ? Totals.ofSeller() : accounts.totals;
    }

    /** For each currency, this shard's slice of each class of account. */
    public Map<String, Totals> shardTotals() {
        return Collections.unmodifiableMap(byCurrency);
    }

    private @Nullable SellerAccounts find(String seller, String currency) {
        SellerAccounts accounts = bySeller.get(seller);
        while (accounts != null && !accounts.currency.equals(currency)) {
            accounts = accounts.other;
        }
        return accounts;
    }

    private SellerAccounts open(String seller, String currency) {
        var accounts = new SellerAccounts(seller, currency.intern(), Totals.ofSeller(), bySeller.get(seller));
        bySeller.put(seller, accounts);
        inOrderOpened.add(accounts);
        return accounts;
    }

    @Override
    public void write(Encoder out) {
        out.number(lastPostedAtMs);
        out.list(
                inOrderOpened,
                (accounts, to) -> accounts.totals.write(to.text(accounts.seller).text(accounts.currency)));
        writeTotals(byCurrency, out);
    }

    void load(Decoder in) {
        lastPostedAtMs = in.number();
        in.list(from -> open(from.text(), from.text()).totals.load(from));
        addTotals(in, byCurrency);
    }

    public static void writeTotals(Map<String, Totals> byCurrency, Encoder out) {
        out.list(byCurrency.entrySet(), (each, to) -> each.getValue().write(to.text(each.getKey())));
    }

    /** Reads what {@link #writeTotals} wrote, and adds it to {@code byCurrency}. */
    public static void addTotals(Decoder in, Map<String, Totals> byCurrency) {
        in.list(from -> byCurrency.merge(from.text(), Totals.ofAllAccounts().load(from), Totals::add));
    }
}

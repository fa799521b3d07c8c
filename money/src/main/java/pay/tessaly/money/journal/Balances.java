package pay.tessaly.money.journal;

import static java.util.Objects.requireNonNullElse;

import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.Text;

/**
 * What one shard's entries add up to: for each seller or other {@link Party}, and for the shard. Sellers' accounts are numbered in the order
 * that they were opened. The first are in memory, and any beyond a limit are in the history.
 */
public final class Balances implements Encodable {
    /** How many accounts a cluster keeps in memory, shared among its ledger shards. Replicas must agree on it. */
    public static final int IN_MEMORY = 1_500_000;

    public static final int ROWS_PER_PAGE = 256;

    private final AccountTable inMemory = new AccountTable();
    private final AccountsOnDisk onDisk;
    private final Map<String, Totals> byCurrency = new TreeMap<>();
    private final SellerRows sellerRows = new SellerRows(inOrderOpened());
    private final int maxInMemory;
    private boolean maySpill;

    // Those of the last entry, which most share.
    private String lastCurrency = "";
    private @Nullable Totals lastTotals;

    Balances(ShardHistory history, int maxInMemory) {
        onDisk = new AccountsOnDisk(history);
        this.maxInMemory = maxInMemory / ROWS_PER_PAGE * ROWS_PER_PAGE;
    }

    public void upgrade(FeatureLevel level) {
        maySpill = level.atLeast(FeatureLevel.V0_3);
    }

    public @Nullable SellerAccounts find(String seller, String currency) {
        SellerAccounts accounts = inMemory.find(AccountNames.of(seller, currency));
        return accounts != null ? accounts : onDisk.find(seller, currency);
    }

    /** Makes posting these entries faster. */
    public <T> void prefetch(List<T> entries, Function<T, String> seller, Function<T, String> currency) {
        prefetch(entries, each -> AccountNames.hash(AccountNames.of(seller.apply(each), currency.apply(each))));
    }

    public void prefetch(List<Entry> entries) {
        prefetch(entries, entry -> AccountNames.hash(entry.accountsName()));
    }

    private <T> void prefetch(List<T> entries, ToIntFunction<T> hash) {
        int[] hashes = new int[entries.size()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = hash.applyAsInt(entries.get(i));
        }
        inMemory.prefetch(hashes);
    }

    /** The accounts to post this entry to. */
    SellerAccounts accountsFor(Entry entry) {
        return inMemory.withRoomFor(entry, findOrOpen(entry.accountsName()));
    }

    private SellerAccounts findOrOpen(Text name) {
        SellerAccounts accounts = inMemory.find(name);
        if (accounts != null) {
            return accounts;
        }
        // The history's rows start on a page of their own.
        boolean hasRoom = inMemory.size() < maxInMemory || inMemory.size() % ROWS_PER_PAGE != 0;
        if (!maySpill || (hasRoom && onDisk.size() == 0)) {
            return inMemory.open(name);
        }
        SellerAccounts unused = new SellerAccounts(name, new long[SellerAccounts.WORDS], 0);
        return requireNonNullElse(onDisk.find(unused.seller(), unused.currency()), unused);
    }

    /** Adds an entry to its seller's accounts and to the shard's. {@link #save} must follow. */
    void post(SellerAccounts accounts, Entry entry, long position) {
        accounts.post(entry, position);
        if (lastTotals == null || !entry.currency().equals(lastCurrency)) {
            lastCurrency = entry.currency();
            lastTotals = totalsIn(byCurrency, lastCurrency);
        }
        lastTotals.post(entry);
        if (!entry.funding().isEmpty()) {
            for (Entry.Posting posting : entry.fundingPostings()) {
                SellerAccounts source = findOrOpen(AccountNames.of(posting.party(), entry.currency()));
                source.post(posting, position);
                saveIfOnDisk(source);
            }
        }
    }

    static void postTo(Map<String, Totals> byCurrency, Entry entry) {
        totalsIn(byCurrency, entry.currency()).post(entry);
    }

    private static Totals totalsIn(Map<String, Totals> byCurrency, String currency) {
        return byCurrency.computeIfAbsent(currency, _ -> Totals.ofAllAccounts());
    }

    private void saveIfOnDisk(SellerAccounts posted) {
        if (!posted.isInMemory()) {
            if (posted.entries() == 1) {
                onDisk.open(size(), posted);
            }
            onDisk.save(posted);
        }
    }

    /** An earlier release kept every account in memory, so each posting also moves a page of any excess out. */
    void save(SellerAccounts posted) {
        saveIfOnDisk(posted);
        if (maySpill && inMemory.size() > maxInMemory) {
            onDisk.adopt((inMemory.size() - 1) / ROWS_PER_PAGE, inMemory.removeLastPage());
            if (inMemory.size() == maxInMemory) {
                inMemory.trim();
            }
        }
    }

    public int size() {
        return inMemory.size() + onDisk.size();
    }

    /** One for each currency that the seller has used, in alphabetical order. */
    public List<SellerAccounts> of(String seller) {
        return byCurrency.keySet().stream()
                .flatMap(currency -> Stream.ofNullable(find(seller, currency)))
                .toList();
    }

    /** It only grows at its end, so an index into it stays good. */
    public List<SellerAccounts> inOrderOpened() {
        return new AbstractList<>() {
            @Override
            public SellerAccounts get(int row) {
                return row < inMemory.size() ? inMemory.get(row) : onDisk.get(row, size());
            }

            @Override
            public int size() {
                return Balances.this.size();
            }
        };
    }

    public SellerRows sellerRows() {
        return sellerRows;
    }

    Map<String, Totals> byCurrency() {
        return Collections.unmodifiableMap(byCurrency);
    }

    @Override
    public void write(Encoder out) {
        Journal.writeTotals(byCurrency, out);
        if (maySpill) {
            onDisk.write(out);
        }
        inMemory.write(out);
    }

    void load(Decoder in) {
        Journal.addTotals(in, byCurrency);
        if (maySpill) {
            onDisk.load(in);
        }
        inMemory.load(in);
    }
}

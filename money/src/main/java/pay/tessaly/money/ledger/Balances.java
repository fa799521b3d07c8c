package pay.tessaly.money.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashRange;

/**
 * What one shard's entries add up to: for each seller, and for the shard. Sellers' accounts are rows in a few large
 * arrays. As objects they would cost a cache miss for each link, in every posting, checkpoint and collection.
 */
public final class Balances implements Encodable {
    private static final int ROWS_PER_PAGE = 256;
    private static final int ABSENT = -1;

    /** Rows by the hash of their seller and currency. If a hash is taken, the next is used. */
    private final Long2IntOpenHashMap rows = new Long2IntOpenHashMap();

    private final List<long[]> pages = new ArrayList<>();

    /** Each row's seller and currency, and where they end. */
    private final Encoder names = new Encoder();

    private final IntArrayList nameEnds = IntArrayList.of(0);
    private final Encoder wanted = new Encoder();
    private final Map<String, Totals> byCurrency = new TreeMap<>();

    Balances() {
        rows.defaultReturnValue(ABSENT);
    }

    public @Nullable SellerAccounts find(String seller, String currency) {
        int row = rows.get(hashOf(seller, currency));
        return row == ABSENT ? null : view(row, seller, currency);
    }

    /** Adds an entry to its seller's accounts and to the shard's. */
    void post(SellerAccounts accounts, Entry entry, long position) {
        accounts.post(entry, position);
        byCurrency
                .computeIfAbsent(entry.currency(), _ -> Totals.ofAllAccounts())
                .post(entry);
    }

    SellerAccounts findOrOpen(String seller, String currency) {
        long hash = hashOf(seller, currency);
        int row = rows.get(hash);
        if (row == ABSENT) {
            row = rows.size();
            rows.put(hash, row);
            nameEnds.add(names.raw(wanted).size());
            if (row % ROWS_PER_PAGE == 0) {
                pages.add(new long[ROWS_PER_PAGE * SellerAccounts.WORDS]);
            }
        }
        return view(row, seller, currency);
    }

    /** The hash that these accounts have, or would get. It leaves their name in {@link #wanted}. */
    private long hashOf(String seller, String currency) {
        wanted.clear().text(seller).text(currency);
        long hash = HashRange.hash(seller) + 31L * currency.hashCode();
        while (!isFreeOrWanted(rows.get(hash))) {
            hash++;
        }
        return hash;
    }

    private boolean isFreeOrWanted(int row) {
        return row == ABSENT
                || Arrays.equals(
                        names.array(),
                        nameEnds.getInt(row),
                        nameEnds.getInt(row + 1),
                        wanted.array(),
                        0,
                        wanted.size());
    }

    private SellerAccounts view(int row, String seller, String currency) {
        return new SellerAccounts(
                seller, currency, pages.get(row / ROWS_PER_PAGE), row % ROWS_PER_PAGE * SellerAccounts.WORDS);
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
                Decoder name = new Decoder(names.array(), nameEnds.getInt(row), nameEnds.getInt(row + 1));
                return view(row, name.text(), name.text());
            }

            @Override
            public int size() {
                return rows.size();
            }
        };
    }

    Map<String, Totals> byCurrency() {
        return Collections.unmodifiableMap(byCurrency);
    }

    @Override
    public void write(Encoder out) {
        Journal.writeTotals(byCurrency, out);
        out.number(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            int nameStart = nameEnds.getInt(row);
            view(row, "", "").writeNumbers(out.raw(names.array(), nameStart, nameEnds.getInt(row + 1) - nameStart));
        }
    }

    void load(Decoder in) {
        Journal.addTotals(in, byCurrency);
        for (int left = in.count(); left > 0; left--) {
            findOrOpen(in.text(), in.text()).load(in);
        }
    }
}

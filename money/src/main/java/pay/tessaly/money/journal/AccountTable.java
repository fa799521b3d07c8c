package pay.tessaly.money.journal;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashRange;

/**
 * Sellers' accounts in memory, as rows in a few large arrays. As objects they would cost a cache miss for each link, in
 * every posting, checkpoint and collection. A page's rows have room for the pending account only once one of them needs it.
 */
public final class AccountTable implements Encodable {
    /** With an id as long as a UUID, the pending account, and the arrays' spare room. */
    public static final int BYTES_PER_ROW = 230;

    static final int ABSENT = -1;

    private static final int ROWS_PER_PAGE = Balances.ROWS_PER_PAGE;

    /** Rows by the hash of their seller and currency. If a hash is taken, the next is used. */
    private final Long2IntOpenHashMap rows = new Long2IntOpenHashMap();

    private final List<long[]> pages = new ArrayList<>();

    /** Each row's seller and currency, and where they end. */
    private Encoder names = new Encoder();

    private final IntArrayList nameEnds = IntArrayList.of(0);

    /** Only keeps the compiler from dropping the reads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    AccountTable() {
        rows.defaultReturnValue(ABSENT);
    }

    int size() {
        return rows.size();
    }

    int rowOf(String seller, String currency) {
        long hash = firstHash(seller, currency);
        int row = rows.get(hash);
        while (!isFreeOrNamed(row, seller, currency)) {
            row = rows.get(++hash);
        }
        return row;
    }

    @Nullable
    SellerAccounts find(String seller, String currency) {
        int row = rowOf(seller, currency);
        return row == ABSENT ? null : view(row, seller, currency);
    }

    /**
     * Brings the entries' rows into the processor's cache, and changes nothing. One look-up is four misses in a row. Here
     * each stage runs for all the entries, so their misses overlap.
     */
    <T> void prefetch(List<T> entries, Function<T, String> seller, Function<T, String> currency) {
        long[] found = new long[entries.size()];
        for (int i = 0; i < found.length; i++) {
            found[i] = firstHash(seller.apply(entries.get(i)), currency.apply(entries.get(i)));
        }
        for (int i = 0; i < found.length; i++) {
            found[i] = rows.get(found[i]);
        }
        long sum = 0;
        for (long each : found) {
            int row = (int) each;
            if (row != ABSENT) {
                long[] page = pages.get(row / ROWS_PER_PAGE);
                int start = row % ROWS_PER_PAGE * wordsPerRow(page);
                sum += names.array()[nameEnds.getInt(row)] + page[start] + page[start + wordsPerRow(page) - 1];
            }
        }
        prefetched = sum;
    }

    /** Adds a row for accounts that have none. */
    SellerAccounts open(String seller, String currency) {
        int row = rows.size();
        rows.put(hashOf(seller, currency), row);
        nameEnds.add(names.text(seller).text(currency).size());
        if (row % ROWS_PER_PAGE == 0) {
            pages.add(new long[ROWS_PER_PAGE * SellerAccounts.PLAIN_WORDS]);
        }
        return view(row, seller, currency);
    }

    /** Gives a row that has room for the pending account. Earlier views of its page may be out of date. */
    private SellerAccounts widen(SellerAccounts accounts) {
        int row = rowOf(accounts.seller(), accounts.currency());
        long[] page = pages.get(row / ROWS_PER_PAGE);
        int words = wordsPerRow(page);
        if (words < SellerAccounts.WORDS) {
            long[] wider = new long[ROWS_PER_PAGE * SellerAccounts.WORDS];
            for (int each = 0; each < ROWS_PER_PAGE; each++) {
                System.arraycopy(page, each * words, wider, each * SellerAccounts.WORDS, words);
            }
            pages.set(row / ROWS_PER_PAGE, wider);
        }
        return view(row, accounts.seller(), accounts.currency());
    }

    /** The same accounts, with room for all that the entry posts to them. */
    SellerAccounts withRoomFor(Entry entry, SellerAccounts accounts) {
        boolean needsRoom = entry.kind().cause() == EntryKind.Cause.PENDING_FUNDS || entry.deferral() != null;
        return needsRoom && !accounts.hasRoomForPending() ? widen(accounts) : accounts;
    }

    static int wordsPerRow(long[] page) {
        return page.length / ROWS_PER_PAGE;
    }

    SellerAccounts get(int row) {
        Decoder name = new Decoder(names.array(), nameEnds.getInt(row), nameEnds.getInt(row + 1));
        return view(row, name.text(), name.text());
    }

    /** No row may be opened after this. The newest go first, so no other row's hash was displaced by theirs. */
    List<SellerAccounts> removeLastPage() {
        List<SellerAccounts> removed = new ArrayList<>();
        for (int row = size() - 1; row >= (pages.size() - 1) * ROWS_PER_PAGE; row--) {
            SellerAccounts accounts = get(row);
            rows.remove(hashOf(accounts.seller(), accounts.currency()));
            removed.add(accounts);
        }
        pages.removeLast();
        return removed.reversed();
    }

    /** Frees the room of removed rows. */
    void trim() {
        rows.trim();
        nameEnds.size(size() + 1);
        nameEnds.trim();
        int end = nameEnds.getInt(size());
        names = new Encoder(end).raw(names.array(), 0, end);
    }

    /** The hash that these accounts have, or would get. */
    private long hashOf(String seller, String currency) {
        long hash = firstHash(seller, currency);
        while (!isFreeOrNamed(rows.get(hash), seller, currency)) {
            hash++;
        }
        return hash;
    }

    private static long firstHash(String seller, String currency) {
        return HashRange.hash(seller) + 31L * currency.hashCode();
    }

    private boolean isFreeOrNamed(int row, String seller, String currency) {
        if (row == ABSENT) {
            return true;
        }
        Decoder name = new Decoder(names.array(), nameEnds.getInt(row), names.size());
        return name.takeTextEquals(seller) && name.takeTextEquals(currency);
    }

    private SellerAccounts view(int row, String seller, String currency) {
        long[] page = pages.get(row / ROWS_PER_PAGE);
        return new SellerAccounts(seller, currency, page, row % ROWS_PER_PAGE * wordsPerRow(page));
    }

    @Override
    public void write(Encoder out) {
        out.number(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            int nameStart = nameEnds.getInt(row);
            view(row, "", "").writeNumbers(out.raw(names.array(), nameStart, nameEnds.getInt(row + 1) - nameStart));
        }
    }

    void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            SellerAccounts accounts = open(in.text(), in.text());
            (SellerAccounts.hasPending(in.fork()) ? widen(accounts) : accounts).load(in);
        }
    }
}

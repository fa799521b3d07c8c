package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;

/**
 * Sellers' accounts in memory, as rows in a few large arrays. As objects they would cost a cache miss for each link, in
 * every posting, checkpoint and collection. A page's rows have room for the pending account, and then for the reserve, only once one of them needs it.
 */
public final class AccountTable implements Encodable {
    /** With an id as long as a UUID, the pending account, and the arrays' spare room. */
    public static final int BYTES_PER_ROW = 230;

    static final int ABSENT = AccountNames.ABSENT;

    private static final int ROWS_PER_PAGE = Balances.ROWS_PER_PAGE;

    private final AccountNames names = new AccountNames();

    private final List<long[]> pages = new ArrayList<>();

    /** Only keeps the compiler from dropping the reads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    AccountTable() {}

    int size() {
        return names.size();
    }

    int rowOf(String seller, String currency) {
        return names.rowOf(AccountNames.of(seller, currency));
    }

    @Nullable
    SellerAccounts find(Text name) {
        int row = names.rowOf(name);
        return row == ABSENT ? null : view(row, name);
    }

    /**
     * Brings the rows with these hashes of their names into the processor's cache, and changes nothing but the array. One look-up is three misses
     * in a row. Here each stage runs for all of them, so their misses overlap.
     */
    void prefetch(int[] hashes) {
        long sum = names.prefetch(hashes);
        for (int row : hashes) {
            if (row != ABSENT) {
                long[] page = pages.get(row / ROWS_PER_PAGE);
                int words = wordsPerRow(page);
                int start = row % ROWS_PER_PAGE * words;
                sum += page[start] + page[start + words / 2] + page[start + words - 1];
            }
        }
        prefetched = sum;
    }

    /** Adds a row for accounts that have none. */
    SellerAccounts open(Text name) {
        int row = names.add(name);
        if (row % ROWS_PER_PAGE == 0) {
            pages.add(new long[ROWS_PER_PAGE * SellerAccounts.PLAIN_WORDS]);
        }
        return view(row, name);
    }

    /** Gives a row that is at least so wide. Earlier views of its page may be out of date. */
    private SellerAccounts widen(SellerAccounts accounts, int width) {
        if (accounts.width() >= width) {
            return accounts;
        }
        int row = names.rowOf(accounts.name());
        long[] page = pages.get(row / ROWS_PER_PAGE);
        int words = wordsPerRow(page);
        if (words < width) {
            long[] wider = new long[ROWS_PER_PAGE * width];
            for (int each = 0; each < ROWS_PER_PAGE; each++) {
                SellerAccounts.copyRow(page, each * words, words, wider, each * width, width);
            }
            pages.set(row / ROWS_PER_PAGE, wider);
        }
        return view(row, accounts.name());
    }

    /** The same accounts, with room for all that the entry posts to them. */
    SellerAccounts withRoomFor(Entry entry, SellerAccounts accounts) {
        if (entry.kind().cause() == EntryKind.Cause.RESERVE) {
            return widen(accounts, SellerAccounts.WORDS);
        }
        boolean needsRoom = entry.kind().cause() == EntryKind.Cause.PENDING_FUNDS || entry.deferral() != null;
        return needsRoom ? widen(accounts, SellerAccounts.UNRESERVED_WORDS) : accounts;
    }

    static int wordsPerRow(long[] page) {
        return page.length / ROWS_PER_PAGE;
    }

    SellerAccounts get(int row) {
        return view(row, names.get(row));
    }

    /** No row may be opened after this.  */
    List<SellerAccounts> removeLastPage() {
        int first = (pages.size() - 1) * ROWS_PER_PAGE;
        List<SellerAccounts> removed =
                IntStream.range(first, size()).mapToObj(this::get).toList();
        names.cutTo(first);
        pages.removeLast();
        return removed;
    }

    /** Frees the room of removed rows. */
    void trim() {
        names.trim();
    }

    private SellerAccounts view(int row, Text name) {
        long[] page = pages.get(row / ROWS_PER_PAGE);
        return new SellerAccounts(name, page, row % ROWS_PER_PAGE * wordsPerRow(page));
    }

    @Override
    public void write(Encoder out) {
        out.number(size());
        for (int row = 0; row < size(); row++) {
            get(row).write(out);
        }
    }

    void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            SellerAccounts accounts = open(AccountNames.of(in.text(), in.text()));
            widen(accounts, SellerAccounts.widthFor(in.fork())).load(in);
        }
    }
}

package pay.tessaly.money.journal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * The sellers' accounts that a shard has no room for in memory. Each posting appends the account's new totals to the
 * history, whose index finds the latest, so they add nothing to the heap or to an image. Their names are kept in pages,
 * by row, for payout runs to go through.
 */
final class AccountsOnDisk implements Encodable {
    record Name(String seller, String currency) implements Encodable {
        String key() {
            return "!a:" + currency + ':' + seller;
        }

        /** The reverse of {@link #key}. */
        static Name ofKey(String key) {
            String[] parts = key.split(":", 3);
            return parts.length == 3 ? new Name(parts[2], parts[1]) : new Name(key, "");
        }

        @Override
        public void write(Encoder out) {
            out.text(seller).text(currency);
        }

        static Name read(Decoder in) {
            return new Name(in.text(), in.text());
        }
    }

    private final ShardHistory history;

    /** The names on the last page, until it is full. */
    private final List<Name> lastPage = new ArrayList<>();

    private int size;
    private int cachedPage = -1;
    private List<Name> cachedNames = List.of();

    AccountsOnDisk(ShardHistory history) {
        this.history = history;
    }

    int size() {
        return size;
    }

    @Nullable
    SellerAccounts find(String seller, String currency) {
        ShardHistory.Item item = size == 0 ? null : history.find(new Name(seller, currency).key());
        return item == null ? null : SellerAccounts.empty(seller, currency).load(item.value());
    }

    /** @param rows how many the shard has, in memory too */
    SellerAccounts get(int row, int rows) {
        int page = row / Balances.ROWS_PER_PAGE;
        boolean isLast = page == rows / Balances.ROWS_PER_PAGE;
        if (!isLast && page != cachedPage) {
            cachedNames = requireNonNull(history.find(pageKey(page))).value().list(Name::read);
            cachedPage = page;
        }
        Name name = (isLast ? lastPage : cachedNames).get(row % Balances.ROWS_PER_PAGE);
        return requireNonNull(find(name.seller, name.currency));
    }

    /** Adds accounts in the shard's last row. */
    void open(int row, SellerAccounts accounts) {
        size++;
        lastPage.add(nameOf(accounts));
        if (lastPage.size() == Balances.ROWS_PER_PAGE) {
            savePage(row / Balances.ROWS_PER_PAGE, lastPage);
            lastPage.clear();
        }
    }

    /** Takes over the last page of those in memory. If that isn't full, it is the shard's last. */
    void adopt(int page, List<SellerAccounts> all) {
        size += all.size();
        all.forEach(this::save);
        List<Name> names = all.stream().map(AccountsOnDisk::nameOf).toList();
        if (names.size() == Balances.ROWS_PER_PAGE) {
            savePage(page, names);
        } else {
            lastPage.addAll(names);
        }
    }

    void save(SellerAccounts accounts) {
        history.append(Stored.SELLER_ACCOUNTS, nameOf(accounts).key(), accounts::writeNumbers);
    }

    private void savePage(int page, List<Name> names) {
        history.append(Stored.ACCOUNT_NAMES, pageKey(page), out -> out.list(names, Name::write));
    }

    private static Name nameOf(SellerAccounts accounts) {
        return new Name(accounts.seller(), accounts.currency());
    }

    private static String pageKey(int page) {
        return "!names:" + page;
    }

    @Override
    public void write(Encoder out) {
        out.number(size).list(lastPage, Name::write);
    }

    void load(Decoder in) {
        size = in.count();
        lastPage.addAll(in.list(Name::read));
    }
}

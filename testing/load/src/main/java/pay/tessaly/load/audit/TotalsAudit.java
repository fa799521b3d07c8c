package pay.tessaly.load.audit;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.Ledger.Account;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Totals;

/** The ledger's own totals beside the journal's sums: the trial balance, and the busiest of the accounts that fall to this part. */
final class TotalsAudit {
    private static final int MAX_ACCOUNTS_READ = 20_000;

    /** The name under which the sum of a currency's accounts travels. */
    private static final String ALL_ACCOUNTS = "";

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Sum(Account account, Totals totals, long postings) {
        Sum plus(Sum other) {
            return new Sum(account, totals.plus(other.totals), postings + other.postings);
        }
    }

    private final Map<String, Totals> byCurrency = new ConcurrentHashMap<>();
    private final Map<Account, Sum> byAccount = new ConcurrentHashMap<>();
    private final Map<String, Totals> trialBalance = new HashMap<>();
    private List<Sum> busiest = List.of();
    private List<Totals> shown = List.of();

    /** It returns only when every part has read its totals. */
    static TotalsAudit read(List<JournalReader> readers, Peers peers, Ledger ledger)
            throws IOException, InterruptedException {
        TotalsAudit audit = new TotalsAudit();
        peers.shuffle(Sum.class, outlet -> InParallel.run(readers, reader -> send(reader, peers, outlet)), audit::add);
        peers.shuffle(Boolean.class, _ -> audit.readShown(ledger), _ -> {});
        return audit;
    }

    private static void send(JournalReader reader, Peers peers, Peers.Outlet<Sum> outlet)
            throws IOException, InterruptedException {
        Map<String, Totals> currencies = new HashMap<>();
        for (Map.Entry<Account, JournalReader.Book> book : reader.books().entrySet()) {
            Sum sum = new Sum(
                    book.getKey(), book.getValue().totals(), book.getValue().postings());
            currencies.merge(sum.account.currency(), sum.totals, Totals::plus);
            outlet.send(peers.self().ownerOf(sum.account.name().hashCode()), sum);
        }
        for (Map.Entry<String, Totals> currency : currencies.entrySet()) {
            peers.sendToAll(outlet, new Sum(new Account(ALL_ACCOUNTS, currency.getKey()), currency.getValue(), 0));
        }
    }

    private void add(Sum sum) {
        if (sum.account.name().equals(ALL_ACCOUNTS)) {
            byCurrency.merge(sum.account.currency(), sum.totals, Totals::plus);
        } else {
            byAccount.merge(sum.account, sum, Sum::plus);
        }
    }

    private void readShown(Ledger ledger) throws IOException {
        busiest = byAccount.values().parallelStream()
                .sorted(Comparator.comparingLong(sum -> -sum.postings))
                .limit(MAX_ACCOUNTS_READ)
                .toList();
        trialBalance.putAll(ledger.trialBalance());
        trialBalance.values().removeIf(Totals.ZERO::equals);
        shown = ledger.totals(busiest.stream().map(Sum::account).toList());
    }

    /** Holds only if the journal was the same before and after {@link #read}. */
    void check(Findings findings) {
        if (!trialBalance.equals(byCurrency) || byCurrency.values().stream().anyMatch(sum -> sum.balance() != 0)) {
            findings.broken(
                    Promise.TOTALS, "the trial balance is " + trialBalance + " and the journal sums to " + byCurrency);
        }
        for (int index = 0; index < busiest.size(); index++) {
            Sum sum = busiest.get(index);
            if (!shown.get(index).equals(sum.totals)) {
                findings.broken(
                        Promise.TOTALS,
                        sum.account.name() + " in " + sum.account.currency() + " reads as " + shown.get(index)
                                + ", and its entries sum to " + sum.totals);
            }
        }
    }
}

package pay.tessaly.load.audit;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import pay.tessaly.load.audit.JournalReader.Book;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.Ledger.Account;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Totals;

/** Reads the whole journal in parallel, and checks the ledger's own totals against its sums. */
final class LedgerAudit {
    /** More readers than cores, since each waits for its next page. */
    private static final int READERS = Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, 32);

    private static final int MAX_ACCOUNTS_READ = 20_000;
    private static final long MAX_WAIT_FOR_REST_S = 120;

    private final History history;
    private final Findings findings;
    private final Ledger ledger;
    private final BalanceAudit balances;
    private final List<JournalReader> readers;

    LedgerAudit(History history, JournalFacts facts, Ledger ledger) {
        this.history = history;
        this.ledger = ledger;
        findings = history.findings();
        balances = new BalanceAudit(history);
        readers = IntStream.range(0, READERS)
                .mapToObj(share -> new JournalReader(share, READERS, history, facts, balances))
                .toList();
    }

    void run() throws IOException, InterruptedException {
        catchUp();
        long giveUpNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(MAX_WAIT_FOR_REST_S);
        while (!compareTotalsAtRest()) {
            if (System.nanoTime() - giveUpNanos > 0) {
                findings.gap("the journal kept growing, so the ledger's totals could not be compared with it");
                break;
            }
        }
        balances.check();
        long repeats =
                EntryIds.countRepeats(readers.stream().map(JournalReader::ids).toList());
        if (repeats > 0) {
            findings.broken(Promise.ENTRIES, repeats + " entries have the id of another");
        }
    }

    long entries() {
        return readers.stream().mapToLong(JournalReader::entries).sum();
    }

    private void catchUp() throws IOException, InterruptedException {
        InParallel.run(readers, reader -> reader.catchUp(ledger));
    }

    /** Other parts may still be writing, so totals count only if the journal was the same before and after them. */
    private boolean compareTotalsAtRest() throws IOException, InterruptedException {
        Map<Account, Book> books = new ConcurrentHashMap<>();
        readers.parallelStream()
                .forEach(reader -> reader.books()
                        .forEach((account, book) ->
                                books.compute(account, (_, sum) -> (sum == null ? new Book(null) : sum).add(book))));
        List<Map.Entry<Account, Book>> busiest = books.entrySet().parallelStream()
                .filter(book -> history.plan().part().owns(book.getKey().hashCode()))
                .sorted(Comparator.comparingLong(book -> -book.getValue().postings()))
                .limit(MAX_ACCOUNTS_READ)
                .toList();
        long entriesBefore = entries();
        Map<String, Totals> trialBalance = new HashMap<>(ledger.trialBalance());
        List<Totals> shown =
                ledger.totals(busiest.stream().map(Map.Entry::getKey).toList());
        catchUp();
        if (entries() != entriesBefore) {
            return false;
        }

        Map<String, Totals> sums = new HashMap<>();
        books.forEach((account, book) -> sums.merge(account.currency(), book.totals(), Totals::plus));
        trialBalance.values().removeIf(Totals.ZERO::equals);
        if (!trialBalance.equals(sums) || sums.values().stream().anyMatch(sum -> sum.balance() != 0)) {
            findings.broken(
                    Promise.TOTALS, "the trial balance is " + trialBalance + " and the journal sums to " + sums);
        }
        for (int index = 0; index < busiest.size(); index++) {
            Account account = busiest.get(index).getKey();
            Totals sum = busiest.get(index).getValue().totals();
            if (!shown.get(index).equals(sum)) {
                findings.broken(
                        Promise.TOTALS,
                        account.name() + " in " + account.currency() + " reads as " + shown.get(index)
                                + ", and its entries sum to " + sum);
            }
        }
        return true;
    }
}

package pay.tessaly.load.audit;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.plan.Part;

/**
 * Reads this part's share of the journal. What holds for any entry is checked where it is read, and the entry then goes to
 * the part that caused it, which knows what it should be.
 */
final class LedgerAudit {
    /** More readers than cores, since each waits for its next page. */
    private static final int READERS_ALONE =
            Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, 32);

    /** Parts must agree on the shares, whatever their machines. */
    private static final int READERS_A_PART = 8;

    private static final long MAX_WAIT_FOR_REST_S = 120;

    private final Findings findings;
    private final JournalFacts facts;
    private final Ledger ledger;
    private final Peers peers;
    private final BalanceAudit balances;
    private List<JournalReader> readers = List.of();

    LedgerAudit(History history, JournalFacts facts, Ledger ledger, Peers peers) {
        this.facts = facts;
        this.ledger = ledger;
        this.peers = peers;
        findings = history.findings();
        balances = new BalanceAudit(history);
    }

    void run(EarlierRounds earlier) throws IOException, InterruptedException {
        PostedSums posted = new PostedSums(balances.exchangeQuestions(peers));
        Part self = peers.self();
        int each = self.count() == 1 ? READERS_ALONE : READERS_A_PART;
        readers = IntStream.range(0, each)
                .mapToObj(reader -> new JournalReader(
                        reader * self.count() + self.index(), each * self.count(), findings, facts, posted))
                .toList();
        IntStream.range(0, each).forEach(reader -> readers.get(reader).goOnFrom(earlier.takeShare(reader)));
        catchUp();
        long giveUpNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(MAX_WAIT_FOR_REST_S);
        while (!compareTotalsAtRest()) {
            if (peers.any(System.nanoTime() - giveUpNanos > 0)) {
                findings.gap("the journal kept growing, so the ledger's totals could not be compared with it");
                break;
            }
        }
        IntStream.range(0, each)
                .forEach(reader -> earlier.keepShare(reader, readers.get(reader).soFar()));
        peers.shuffle(PostedSums.Answer.class, posted::answer, balances::add);
        balances.check();
        long repeats =
                EntryIds.countRepeats(readers.stream().map(JournalReader::ids).toList(), peers);
        if (repeats > 0) {
            findings.broken(Promise.ENTRIES, repeats + " entries have the id of another");
        }
    }

    /** Those that this part read from the cluster. */
    long entries() {
        return readers.stream().mapToLong(JournalReader::entries).sum();
    }

    /** A seller's entries have one reader, so they reach their part in order and on one thread. */
    private void catchUp() throws IOException, InterruptedException {
        peers.shuffle(
                JournalEntry.class,
                outlet -> InParallel.run(readers, reader -> reader.catchUp(ledger, outlet)),
                entry -> balances.claim(entry, facts.add(entry), facts.unclaimed(entry)));
    }

    /** Something may still be writing, so totals count only if every share was the same before and after them. */
    private boolean compareTotalsAtRest() throws IOException, InterruptedException {
        long entriesBefore = entries();
        TotalsAudit totals = TotalsAudit.read(readers, peers, ledger);
        catchUp();
        if (peers.any(entries() != entriesBefore)) {
            return false;
        }
        totals.check(findings);
        return true;
    }
}

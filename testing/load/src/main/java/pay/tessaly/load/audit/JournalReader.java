package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.audit.JournalFacts.Visibility;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.Ledger.Account;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Totals;

/** Replays one share of the journal into its own books, with the checks that hold for any entry, whoever caused it. */
final class JournalReader {
    /** An account's running sums. */
    static final class Book {
        private final PostedSums.@Nullable OfAccount reads;
        private long debits;
        private long credits;
        private long postings;

        Book(PostedSums.@Nullable OfAccount reads) {
            this.reads = reads;
        }

        Totals totals() {
            return new Totals(debits, credits);
        }

        long postings() {
            return postings;
        }
    }

    private final int share;
    private final int shares;
    private final Findings findings;
    private final JournalFacts facts;
    private final PostedSums posted;
    private final EntryIds ids = new EntryIds();
    private final Map<Account, Book> books = new HashMap<>();
    private String cursor = "";
    private long entries;

    JournalReader(int share, int shares, Findings findings, JournalFacts facts, PostedSums posted) {
        this.share = share;
        this.shares = shares;
        this.facts = facts;
        this.posted = posted;
        this.findings = findings;
    }

    /** Every read of this round must include what an earlier round's audit has seen. */
    void goOnFrom(EarlierRounds.Share earlier) {
        cursor = earlier.cursor();
        earlier.totals().forEach((account, totals) -> {
            Book book = new Book(posted.of(account));
            book.debits = totals.debits();
            book.credits = totals.credits();
            if (book.reads != null) {
                var always = new Visibility(-NEVER, -NEVER);
                book.reads.add(new Posting(account.name(), book.debits, 0), always);
                book.reads.add(new Posting(account.name(), 0, book.credits), always);
            }
            books.put(account, book);
        });
    }

    EarlierRounds.Share soFar() {
        Map<Account, Totals> totals = new HashMap<>();
        books.forEach((account, book) -> totals.put(account, book.totals()));
        return new EarlierRounds.Share(cursor, totals);
    }

    void catchUp(Ledger ledger, Peers.Outlet<JournalEntry> owners) throws IOException, InterruptedException {
        cursor = ledger.readJournal(share, shares, cursor, entry -> {
            replay(entry);
            owners.send(facts.partOf(entry), entry);
        });
    }

    private void replay(JournalEntry entry) {
        entries++;
        ids.add(entry.id());
        Visibility visibility = facts.unclaimed(entry);
        long difference = 0;
        boolean wellFormed = !entry.postings().isEmpty();
        for (Posting posting : entry.postings()) {
            difference += posting.debit() - posting.credit();
            wellFormed &=
                    Math.min(posting.debit(), posting.credit()) == 0 && Math.max(posting.debit(), posting.credit()) > 0;
            Book book = books.computeIfAbsent(
                    new Account(posting.account(), entry.currency()), account -> new Book(posted.of(account)));
            book.debits += posting.debit();
            book.credits += posting.credit();
            book.postings++;
            if (book.reads != null) {
                book.reads.add(posting, visibility);
            }
            if (posting.debit() > 0
                    && book.debits > book.credits
                    && entry.kind().equals("payout_reserved")) {
                findings.broken(
                        Promise.OVERDRAFT,
                        "payout " + entry.payout() + " left " + posting.account() + " at "
                                + book.totals().balance());
            }
        }
        if (difference != 0) {
            findings.broken(Promise.ENTRIES, "debits less credits are " + difference + " in " + entry);
        } else if (!wellFormed) {
            findings.broken(Promise.ENTRIES, "a posting is not one positive debit or credit in " + entry);
        }
    }

    long entries() {
        return entries;
    }

    EntryIds ids() {
        return ids;
    }

    Map<Account, Book> books() {
        return books;
    }
}

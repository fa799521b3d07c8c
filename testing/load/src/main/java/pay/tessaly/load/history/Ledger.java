package pay.tessaly.load.history;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The cluster's books, as the audit reads them after a run. Calls block, and may be made from many threads. */
public interface Ledger {
    record Account(String name, String currency) {}

    /**
     * Reads one of {@code parts} shares of the journal from a cursor (empty for the start) to its end, and returns the
     * cursor there. If it grows faster than it is read, that end is some way past what it held at the call. One seller's entries are all in one share, in the order posted.
     */
    String readJournal(int part, int parts, String after, Sink<JournalEntry> reader)
            throws IOException, InterruptedException;

    /** By currency. */
    Map<String, Totals> trialBalance() throws IOException;

    /** The {@code status} of each of these checkouts, all of which must exist. */
    List<String> statuses(List<String> checkouts) throws IOException;

    List<Totals> totals(List<Account> accounts) throws IOException;
}

package pay.tessaly.load.history;

import java.util.List;

/** An entry as a node exported it. An id that it lacks is empty. */
public record JournalEntry(
        String id,
        String kind,
        String currency,
        long postedUs,
        String seller,
        String checkout,
        String payout,
        String refund,
        String gatewayOperation,
        List<Posting> postings) {

    public record Posting(String account, long debit, long credit) {}
}

package pay.tessaly.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry of the ledger. Its debits and credits are equal. */
public record JournalEntry(
        String id,
        String kind,
        String currency,
        Instant postedAt,
        @Nullable String seller,
        @Nullable String checkout,
        @Nullable String refund,
        @Nullable String payout,
        @Nullable String gatewayOperation,
        List<Posting> postings,
        @Nullable String platform) {
    public record Posting(String account, long debit, long credit) {}
}

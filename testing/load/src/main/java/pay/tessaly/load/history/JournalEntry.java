package pay.tessaly.load.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/** An entry as a node exported it. An id that it lacks is empty. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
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

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Posting(String account, long debit, long credit) {}
}

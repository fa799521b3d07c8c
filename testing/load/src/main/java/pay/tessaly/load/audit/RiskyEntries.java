package pay.tessaly.load.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Promise;

/** The entries of this part's risky sellers. All play one story, so each must have exactly its entries, in their order. */
final class RiskyEntries {
    private record Move(String kind, String currency, List<Posting> postings) {
        Move(String kind, String debited, String credited, long amount) {
            this(kind, "USD", List.of(new Posting(debited, amount, 0), new Posting(credited, 0, amount)));
        }
    }

    private final Map<String, List<Move>> bySeller = new ConcurrentHashMap<>();

    /** Threads may add at once if each has all of a seller's entries. */
    void add(JournalEntry entry) {
        List<Posting> debitsFirst = entry.postings().stream()
                .sorted((one, other) -> Long.compare(other.debit(), one.debit()))
                .toList();
        bySeller.computeIfAbsent(entry.seller(), _ -> new ArrayList<>())
                .add(new Move(entry.kind(), entry.currency(), debitsFirst));
    }

    /** @param played the sellers whose stories were begun */
    void check(Set<String> played, Findings findings) {
        played.forEach(seller -> bySeller.putIfAbsent(seller, List.of()));
        bySeller.forEach((seller, found) -> {
            List<Move> expected = played.contains(seller) ? storyOf(seller) : List.of();
            if (!found.equals(expected)) {
                findings.broken(Promise.ENTRIES, seller + " should have " + expected + ", but has " + found);
            }
        });
    }

    private static List<Move> storyOf(String seller) {
        String payable = Accounts.payable(seller);
        String reserve = "seller:" + seller + ":reserve";
        String source = Accounts.funding("risk");
        return List.of(
                new Move("sale", source, payable, 1000),
                new Move("reserve_held", payable, reserve, 200),
                new Move("refund_reserved", payable, Accounts.REFUNDS_DUE, 100),
                new Move("reserve_drawn", reserve, payable, 100),
                new Move("refund_paid", Accounts.REFUNDS_DUE, source, 100),
                new Move("adjustment", payable, "platform:adjustments", 900),
                new Move("debt_repaid", "platform:bank", payable, 60),
                new Move("debt_written_off", "platform:bad_debt", payable, 40),
                new Move("reserve_released", reserve, payable, 100));
    }
}

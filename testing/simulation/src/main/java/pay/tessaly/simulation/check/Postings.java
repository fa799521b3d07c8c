package pay.tessaly.simulation.check;

import java.util.stream.Stream;
import pay.tessaly.simulation.world.Reply;
import tools.jackson.databind.JsonNode;

/** Sums of the postings in the journal's JSON. */
public final class Postings {
    private Postings() {}

    /** @param side {@code debit} or {@code credit} */
    static long sum(JsonNode entry, String account, String side) {
        long sum = 0;
        for (JsonNode posting : entry.path("postings")) {
            sum += account.isEmpty() || posting.path("account").asString().equals(account)
                    ? posting.path(side).asLong()
                    : 0;
        }
        return sum;
    }

    /** Of all accounts. */
    static long sum(JsonNode entry, String side) {
        return sum(entry, "", side);
    }

    public static long balance(JsonNode entry, String account) {
        return sum(entry, account, "credit") - sum(entry, account, "debit");
    }

    /** What the entries add to one side of the account that was read. */
    static long sum(Stream<JsonNode> entries, Reply read, String side) {
        return entries.filter(entry -> entry.path("currency").asString().equals(read.text("currency")))
                .mapToLong(entry -> sum(entry, read.text("account"), side))
                .sum();
    }

    /** What each leg bears of a late fact or a refund, with its name and amount. */
    public static Stream<JsonNode> sharesOf(JsonNode fact) {
        return fact.has("legs") ? fact.path("legs").valueStream() : Stream.of(fact);
    }
}

package pay.tessaly.cli.settlement;

import java.time.Instant;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * What a journal entry posts to the clearing account for one of the gateway's operations.
 *
 * @param owner see {@link #ownerIn}
 * @param type the operation's at the gateway, or empty if the entry doesn't tell
 * @param due whether the file must have it. Otherwise it counts only if its operation is known already
 */
public record ClearingPosting(String operation, String owner, String type, String currency, long net, boolean due) {
    private static final String CLEARING = "gateway:clearing";

    /** The entries of the cluster's own operations, and the type that each has at the gateway. */
    private static final Map<String, String> TYPES_BY_KIND = Map.of(
            "sale",
            "capture",
            "capture_held",
            "capture",
            "capture_reversed",
            "refund",
            "refund_paid",
            "refund",
            "payout_paid",
            "payout");

    /**
     * The checkout of an entry, late fact or break, or else its seller. The gateway follows from it. It may be empty, or what
     * {@link #standIn} gives.
     */
    static String ownerIn(JsonNode item) {
        String owner = item.path(item.has("checkout") ? "checkout" : "seller").asString("");
        return owner.isEmpty()
                ? standIn(item.path(item.has("kind") ? "kind" : "type").asString(""))
                : owner;
    }

    /** A fee or a bank transfer has no owner, so only its type tells it from another gateway's row. Any other gives nothing. */
    static String standIn(String typeOrKind) {
        return switch (typeOrKind) {
            case "fee", "gateway_fee" -> "#fee";
            case "fee_reversal", "gateway_fee_reversed" -> "#fee_reversal";
            case "bank_transfer", "transfer_to_bank", "transfer_from_bank" -> "#bank_transfer";
            default -> "";
        };
    }

    /** Whether an entry or late fact is a fee or a bank transfer. */
    public static boolean isStandalone(JsonNode item) {
        return ownerIn(item).startsWith("#");
    }

    boolean isStandalone() {
        return owner.startsWith("#");
    }

    /**
     * An entry outside the period isn't due. A break's may be posted long after its row, so with a start none is, and {@link
     * RowBreaks} goes by when it was found. A leg's break is posted with its late fact.
     */
    public static void forEachIn(JsonNode entry, Instant from, Instant before, Consumer<ClearingPosting> each) {
        String operation = entry.path("gateway_operation").asString("");
        if (operation.isEmpty()) {
            return;
        }
        Instant posted = Instant.parse(entry.path("posted_at").asString());
        boolean mayBeEarlier = entry.has("break")
                && !entry.path("cause").asString("").endsWith("_refunded")
                && !from.equals(Instant.MIN);
        boolean due = !posted.isBefore(from) && posted.isBefore(before) && !mayBeEarlier;
        for (JsonNode posting : entry.path("postings")) {
            if (posting.path("account").asString().equals(CLEARING)) {
                each.accept(new ClearingPosting(
                        operation,
                        ownerIn(entry),
                        TYPES_BY_KIND.getOrDefault(entry.path("kind").asString(), ""),
                        entry.path("currency").asString(),
                        posting.path("debit").asLong() - posting.path("credit").asLong(),
                        due));
            }
        }
    }
}

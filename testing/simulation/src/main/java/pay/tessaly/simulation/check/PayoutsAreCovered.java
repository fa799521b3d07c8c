package pay.tessaly.simulation.check;

import java.util.HashMap;
import java.util.Map;
import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.world.Violation;
import tools.jackson.databind.JsonNode;

/** Promise 5: no payout takes a seller's payable balance below zero, and no refunds pass their leg. */
public final class PayoutsAreCovered {
    private PayoutsAreCovered() {}

    public static void check(Evidence evidence) {
        Map<String, Long> payable = new HashMap<>();
        Map<String, Long> refundable = new HashMap<>();
        for (JsonNode entry : evidence.journal()) {
            String seller = entry.path("seller").asString("");
            String kind = entry.path("kind").asString();
            long balance = payable.merge(
                    seller + ' ' + entry.path("currency").asString(),
                    Postings.balance(entry, "seller:" + seller + ":payable"),
                    Long::sum);
            Violation.unless(
                    balance >= 0 || !kind.equals("payout_reserved"), "%s leaves a balance of %d", entry, balance);
            if (kind.equals("sale")
                    || kind.equals("refund_paid")
                    || (kind.equals("refund_returned") && entry.has("refund"))) {
                long left = refundable.merge(
                        seller + ' ' + entry.path("checkout").asString(),
                        -Postings.balance(entry, "gateway:clearing"),
                        Long::sum);
                Violation.unless(left >= 0, "%s refunds more than was captured", entry);
            }
        }
    }
}

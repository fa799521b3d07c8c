package pay.tessaly.cli.payments;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Times;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.client.Order;

/** The {@code --payable} flags of a checkout. */
final class PayableTerms {
    private PayableTerms() {}

    /** A mistyped seller is refused, since the leg that was meant would be payable at once. */
    static List<Order.Leg> apply(Map<String, String> bySeller, List<Order.Leg> legs) {
        for (String seller : bySeller.keySet()) {
            if (legs.stream().noneMatch(leg -> leg.name().equals(seller))) {
                throw CommandFailure.misuse("--payable names " + seller + ", who has no --leg");
            }
        }
        return legs.stream().map(leg -> apply(bySeller.get(leg.name()), leg)).toList();
    }

    private static Order.Leg apply(@Nullable String terms, Order.Leg leg) {
        try {
            return switch (terms) {
                case null -> leg;
                case "release" -> leg.withPayableOnRelease();
                default ->
                    leg.withPayableAt(Instant.ofEpochMilli(
                            Times.timeMs("--payable", terms, "release, or a time such as 2027-02-01T00:00:00Z")));
            };
        } catch (Problem wrong) {
            throw CommandFailure.misuse(String.valueOf(wrong.getMessage()));
        }
    }
}

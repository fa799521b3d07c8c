package pay.tessaly.simulation.check;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import tools.jackson.databind.JsonNode;

/** Promise 3: each resource has the entries that its final status calls for, and no others. */
public final class LedgerMatchesOutcomes {
    private static final Pattern SAGA_KINDS =
            Pattern.compile("sale|capture_(held|reversed)|(refund|payout)_(reserved|paid|failed)");

    private static final Map<OperationType, String> UNDOING_KINDS =
            Map.of(OperationType.CAPTURE, "capture_held", OperationType.REFUND, "capture_reversed");

    private LedgerMatchesOutcomes() {}

    public static void check(Evidence evidence) {
        Map<String, List<JsonNode>> entries = evidence.entriesByOwner();
        Map<String, List<OperationRecord>> successes = evidence.successesByOwner();
        for (Resource resource : evidence.resources()) {
            List<JsonNode> own = entries.getOrDefault(resource.wish().id(), List.of());
            for (Resource.Leg leg : resource.wish().legs()) {
                List<JsonNode> found = own.stream()
                        .filter(entry -> entry.path("seller").asString().equals(leg.seller()) && isOfSaga(entry))
                        .toList();
                List<String> kinds = found.stream()
                        .map(entry -> entry.path("kind").asString())
                        .toList();
                // A failure that overtook its success leaves no entry.
                List<String> undoing = successes.getOrDefault(resource.wish().id(), List.of()).stream()
                        .filter(operation ->
                                operation.seller() == null || leg.seller().equals(operation.seller()))
                        .filter(operation -> !(evidence.hasFailed(operation) || mayLeaveLegOut(operation, resource))
                                || found.stream()
                                        .anyMatch(entry -> entry.path("gateway_operation")
                                                .asString("")
                                                .equals(operation.id())))
                        .map(operation -> UNDOING_KINDS.get(operation.type()))
                        .filter(Objects::nonNull)
                        .toList();
                Violation.unless(
                        kinds.equals(expectedKinds(resource, undoing)),
                        "%s is '%s', but the journal has %s for %s",
                        resource,
                        resource.outcome(),
                        kinds,
                        leg.seller());
                found.forEach(entry -> checkAmounts(entry, resource, leg));
            }
        }
    }

    /** The reversal of an order's one capture has nothing for a leg that is charged back whole. {@link BooksBalance} checks its sum. */
    private static boolean mayLeaveLegOut(OperationRecord operation, Resource resource) {
        return operation.type() == OperationType.REFUND
                && operation.seller() == null
                && operation.amount()
                        < resource.wish().legs().stream()
                                .mapToLong(Resource.Leg::amount)
                                .sum();
    }

    static boolean isOfSaga(JsonNode entry) {
        return SAGA_KINDS.matcher(entry.path("kind").asString()).matches();
    }

    /** @param undoing an entry for each capture and refund of the leg, of which {@link MoneyMovesOnce} says how many are right */
    private static List<String> expectedKinds(Resource resource, List<String> undoing) {
        String transfer = resource.wish().kind() == Resource.Kind.REFUND ? "refund" : "payout";
        return switch (resource.outcome()) {
            case "completed" -> List.of("sale");
            case "compensated" -> undoing;
            case "succeeded", "paid", "returned" -> List.of(transfer + "_reserved", transfer + "_paid");
            case "failed" ->
                resource.ending().orElseThrow().text("reason").equals("declined")
                        ? List.of(transfer + "_reserved", transfer + "_failed")
                        : List.of();
            default -> List.of();
        };
    }

    private static void checkAmounts(JsonNode entry, Resource resource, Resource.Leg leg) {
        Reply shown = resource.ending().orElseThrow();
        long fee = leg.fee() + shown.number("fee");
        long tax = leg.tax() + shown.number("tax");
        List<Long> sale = List.of(leg.amount() - fee - tax, fee, tax);
        List<Long> expected = switch (entry.path("kind").asString()) {
            case "sale", "refund_failed", "payout_failed" -> sale;
            case "refund_reserved", "payout_reserved" ->
                sale.stream().map(part -> -part).toList();
            default -> List.of(0L, 0L, 0L);
        };
        List<Long> found = Stream.of("seller:" + leg.seller() + ":payable", "platform:fees", "platform:tax")
                .map(account -> Postings.balance(entry, account))
                .toList();
        Violation.unless(found.equals(expected), "%s should change payable, fees and tax by %s", entry, expected);
    }
}

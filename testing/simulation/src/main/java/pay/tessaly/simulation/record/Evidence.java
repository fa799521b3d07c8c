package pay.tessaly.simulation.record;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.simulation.world.Reply;
import tools.jackson.databind.JsonNode;

/**
 * All that the checks go by.
 *
 * @param balanceReads successful reads of accounts during the run
 * @param finalBalances a read of each account once all was final
 * @param followedJournal the entries that a reader got who followed the cursor through all the faults
 * @param operations the gateway's record
 * @param failedLate the ids of those that succeeded, and were declined later
 */
public record Evidence(
        List<Resource> resources,
        List<Reply> balanceReads,
        List<Reply> finalBalances,
        List<Reply> trialBalances,
        List<JsonNode> journal,
        List<JsonNode> followedJournal,
        List<OperationRecord> operations,
        Set<String> failedLate) {
    public Evidence(
            List<Resource> resources,
            List<Reply> balanceReads,
            List<Reply> finalBalances,
            List<Reply> trialBalances,
            List<JsonNode> journal,
            List<JsonNode> followedJournal,
            List<OperationRecord> operations) {
        this(resources, balanceReads, finalBalances, trialBalances, journal, followedJournal, operations, Set.of());
    }

    /** The id of the resource that an entry belongs to. No two resources of a run share one. */
    public static String ownerOf(JsonNode entry) {
        return entry.path(entry.has("refund") ? "refund" : entry.has("payout") ? "payout" : "checkout")
                .asString("");
    }

    public boolean hasFailed(OperationRecord operation) {
        return failedLate.contains(operation.id());
    }

    /** Whether it is a late fact, or has become one by failing. */
    public boolean isLate(OperationRecord operation) {
        return operation.type().isStartedByGateway() || hasFailed(operation);
    }

    public Map<String, List<JsonNode>> entriesByOwner() {
        return journal.stream().collect(Collectors.groupingBy(Evidence::ownerOf));
    }

    /** The operations that succeeded, if only for a time, by the id of their resource. */
    public Map<String, List<OperationRecord>> successesByOwner() {
        return operations.stream()
                .filter(operation -> operation.status() == OperationStatus.SUCCEEDED || hasFailed(operation))
                .collect(Collectors.groupingBy(
                        operation -> Stream.of(operation.refund(), operation.payout(), operation.checkout())
                                .filter(Objects::nonNull)
                                .findFirst()
                                .orElse("")));
    }
}

package pay.tessaly.simulation.check;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import tools.jackson.databind.JsonNode;

/** Promise 3: entries and trial balances balance, accounts are the journal's sums, and clearing matches the gateway. */
public final class BooksBalance {
    private static final String CLEARING = "gateway:clearing";

    private BooksBalance() {}

    public static void check(Evidence evidence) {
        for (JsonNode entry : evidence.journal()) {
            Violation.unless(
                    Postings.sum(entry, "debit") == Postings.sum(entry, "credit"), "%s doesn't balance", entry);
        }
        for (Reply trial : evidence.trialBalances()) {
            trial.body()
                    .path("currencies")
                    .forEach(sums -> Violation.unless(
                            sums.path("debits").equals(sums.path("credits")), "%s doesn't balance", trial));
        }
        for (Reply read : evidence.finalBalances()) {
            long debits = Postings.sum(evidence.journal().stream(), read, "debit");
            long credits = Postings.sum(evidence.journal().stream(), read, "credit");
            Violation.unless(
                    read.isSuccess()
                            && read.number("debits") == debits
                            && read.number("credits") == credits
                            && read.number("balance") == credits - debits,
                    "the journal has debits %d and credits %d, but %s",
                    debits,
                    credits,
                    read);
        }
        checkClearing(evidence);
    }

    private static void checkClearing(Evidence evidence) {
        Map<String, List<Long>> booked = evidence.journal().stream()
                .filter(entry -> entry.has("gateway_operation"))
                .collect(Collectors.groupingBy(
                        entry -> entry.path("gateway_operation").asString(),
                        Collectors.mapping(entry -> Postings.balance(entry, CLEARING), Collectors.toList())));
        for (OperationRecord operation : evidence.operations()) {
            List<Long> found = booked.getOrDefault(operation.id(), List.of());
            if (evidence.hasFailed(operation)) {
                Violation.unless(
                        found.stream().mapToLong(Long::longValue).sum() == 0,
                        "the clearing account keeps %s for %s, which failed",
                        found,
                        operation);
                continue;
            }
            if (operation.seller() == null && !found.isEmpty()) {
                // The legs of an order's one capture have an entry each.
                found = List.of(found.stream().mapToLong(Long::longValue).sum());
            }
            List<Long> expected = switch (operation.type()) {
                case CAPTURE -> List.of(-operation.amount());
                case REFUND, PAYOUT -> List.of(operation.amount());
                case AUTHORIZATION, VOID -> List.of();
                // When these reach the ledger is a matter for the scenario that causes them.
                case CHARGEBACK, PAYOUT_RETURN, CHARGEBACK_REVERSAL, FEE, FEE_REVERSAL, BANK_TRANSFER, RESERVE_HOLD ->
                    found;
            };
            Violation.unless(
                    found.equals(operation.status() == OperationStatus.SUCCEEDED ? expected : List.of()),
                    "the clearing account has %s for %s",
                    found,
                    operation);
        }
    }
}

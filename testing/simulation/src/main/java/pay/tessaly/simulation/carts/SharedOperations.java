package pay.tessaly.simulation.carts;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.reconcile.Trade;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Gives each leg its part of the operations on an order's one capture, so that {@link LegModel} can judge it as any other. The parts of
 * each must add up to what the gateway has. A cart's capture is disputed once at most.
 */
record SharedOperations(World world, JsonNode checkout, List<JsonNode> refunds) {
    List<OperationRecord> byLeg(List<OperationRecord> operations) {
        return operations.stream()
                .flatMap(each -> switch (each.type()) {
                    case CAPTURE -> divide(each, cards());
                    case REFUND ->
                        divide(
                                each,
                                each.refund() == null ? cards() : Map.of(sellerOfRefund(each.refund()), each.amount()));
                    case CHARGEBACK -> divide(each, sharesOf(each));
                    case CHARGEBACK_REVERSAL -> divide(each, wonBy(each, operations));
                    default -> Stream.of(each);
                })
                .toList();
    }

    private Map<String, Long> cards() {
        Map<String, Long> cards = new TreeMap<>();
        for (JsonNode leg : checkout.path("legs")) {
            if (!checkout.has("per_leg") || leg.has("capture")) {
                cards.put(Orders.nameOf(leg), Orders.cardOf(leg.has("capture") ? leg.path("capture") : leg));
            }
        }
        return cards;
    }

    private String sellerOfRefund(String id) {
        return refunds.stream()
                .filter(refund -> refund.path("id").asString().equals(id))
                .map(Orders::nameOf)
                .findFirst()
                .orElseThrow(() -> new Violation("the refund " + id + " is missing from " + refunds, null));
    }

    private Map<String, Long> sharesOf(OperationRecord chargeback) {
        JsonNode fact = factsOf(chargeback).getFirst();
        Map<String, Long> shares = new TreeMap<>();
        Iterable<JsonNode> legs = fact.has("legs")
                ? world.client()
                        .get("/v1/late-facts/" + fact.path("id").asString() + "/shares")
                        .path("legs")
                : List.of(fact);
        legs.forEach(leg -> shares.put(Orders.nameOf(leg), leg.path("amount").asLong()));
        return shares;
    }

    /** In the order in which they were booked. */
    private List<JsonNode> factsOf(OperationRecord... operations) {
        List<String> ids = Stream.of(operations).map(OperationRecord::id).toList();
        return Trade.readAll(world, "/v1/late-facts?limit=1000&after=", "", "late_facts").stream()
                .filter(each -> ids.contains(each.path("gateway_operation").asString()))
                .toList();
    }

    /** A win comes back in the chargeback's shares, to within a unit, unless it was booked before there were any. */
    private Map<String, Long> wonBy(OperationRecord win, List<OperationRecord> operations) {
        OperationRecord chargeback = operations.stream()
                .filter(each -> each.type() == OperationType.CHARGEBACK)
                .findFirst()
                .orElseThrow();
        Map<String, Long> shares = sharesOf(chargeback);
        boolean cameFirst =
                factsOf(chargeback, win).getFirst().path("type").asString().equals("chargeback_reversal");
        Map<String, Long> won = new TreeMap<>();
        for (JsonNode leg : checkout.path("legs")) {
            long share = shares.getOrDefault(Orders.nameOf(leg), 0L);
            long back = share - leg.path("charged_back").asLong(0);
            Violation.unless(
                    cameFirst || Math.abs(back - (double) share * win.amount() / chargeback.amount()) < 1.001,
                    "%s came back otherwise than %s in %s",
                    win,
                    shares,
                    checkout);
            won.put(Orders.nameOf(leg), back);
        }
        return won;
    }

    private Stream<OperationRecord> divide(OperationRecord whole, Map<String, Long> parts) {
        Violation.unless(
                whole.seller() == null
                        && parts.values().stream().mapToLong(Long::longValue).sum() == whole.amount(),
                "%s isn't the sum of %s, in %s",
                whole,
                parts,
                checkout);
        return parts.entrySet().stream()
                .filter(part -> part.getValue() > 0)
                .map(part -> new OperationRecord(
                        whole.id(),
                        whole.type(),
                        whole.status(),
                        whole.issuerDeclined(),
                        part.getValue(),
                        whole.currency(),
                        whole.parent(),
                        whole.checkout(),
                        part.getKey(),
                        null,
                        whole.refund(),
                        whole.createdUs(),
                        whole.decidedUs(),
                        whole.workEndUs(),
                        whole.faulted()));
    }
}

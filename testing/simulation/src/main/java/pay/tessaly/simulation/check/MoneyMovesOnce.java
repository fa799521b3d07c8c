package pay.tessaly.simulation.check;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;

/** Promise 2: the gateway did exactly what each final status says, once, and before a client saw that status. */
public final class MoneyMovesOnce {

    private MoneyMovesOnce() {}

    public static void check(Evidence evidence) {
        Map<String, List<OperationRecord>> successes = evidence.successesByOwner();
        for (Resource resource : evidence.resources()) {
            List<OperationRecord> all = successes.getOrDefault(resource.wish().id(), List.of());
            List<OperationRecord> done = all.stream()
                    .filter(operation -> !operation.type().isStartedByGateway())
                    .toList();
            List<String> disturbed = all.stream()
                    .filter(operation ->
                            evidence.isLate(operation) && resource.outcome().equals("compensated"))
                    .map(MoneyMovesOnce::sellerOf)
                    .distinct()
                    .toList();
            disturbed.forEach(seller -> checkUndone(
                    evidence,
                    resource,
                    all.stream()
                            .filter(operation -> seller.equals(sellerOf(operation)))
                            .toList()));
            List<String> found = done.stream()
                    .filter(operation ->
                            operation.type() != OperationType.REFUND || !disturbed.contains(sellerOf(operation)))
                    .filter(_ -> !wasOvertaken(evidence, resource, done))
                    .map(operation -> line(operation.type(), sellerOf(operation), operation.amount()))
                    .sorted()
                    .toList();
            List<String> expected = expected(resource, chargesOf(resource, done), found, disturbed)
                    .sorted()
                    .toList();
            Violation.unless(
                    found.equals(expected),
                    "%s is '%s', so the gateway should have %s, but it has %s",
                    resource,
                    resource.outcome(),
                    expected,
                    found);
            long seenUs = Timeline.EPOCH_MS * 1000
                    + resource.ending().map(Reply::receivedUs).orElse(0L);
            done.forEach(operation -> Violation.unless(
                    operation.decidedUs() <= seenUs
                            && operation.currency().equals(resource.wish().currency()),
                    "%s came after %s was final, or is in another currency",
                    operation,
                    resource));
        }
    }

    /** It is empty for an order's one capture, and for all that builds on it. */
    private static String sellerOf(OperationRecord operation) {
        return Objects.toString(operation.seller(), "");
    }

    /** What the gateway should know the resource's legs as. It is one leg with no seller, where the order has one capture. */
    private static List<Resource.Leg> chargesOf(Resource resource, List<OperationRecord> done) {
        List<Resource.Leg> legs = resource.wish().legs();
        boolean isWhole = resource.wish().kind() == Resource.Kind.REFUND
                ? done.stream().anyMatch(refund -> refund.seller() == null)
                : resource.ending()
                        .filter(shown -> shown.body().has("one_capture"))
                        .isPresent();
        return isWhole
                ? List.of(new Resource.Leg(
                        "", legs.stream().mapToLong(Resource.Leg::amount).sum(), 0, 0))
                : legs;
    }

    /** Whether a refund was declined by the failure of its one operation, before it had heard of the success. */
    private static boolean wasOvertaken(Evidence evidence, Resource resource, List<OperationRecord> done) {
        return resource.outcome().equals("failed")
                && resource.ending().orElseThrow().text("reason").equals("declined")
                && done.size() == 1
                && evidence.hasFailed(done.getFirst())
                && done.getFirst().amount() == resource.wish().legs().getFirst().amount();
    }

    /**
     * A leg of a compensated checkout that has late facts. One reversal stands at most, and the shopper has paid nothing
     * unless money came back. Whatever is left either way must be a break, which the late facts' own scenario checks.
     */
    private static void checkUndone(Evidence evidence, Resource checkout, List<OperationRecord> ofLeg) {
        ofLeg.stream()
                .filter(each -> each.type() == OperationType.REFUND)
                .forEach(reversal -> checkAmount(evidence, reversal, ofLeg));
        List<OperationRecord> standing =
                ofLeg.stream().filter(each -> !evidence.hasFailed(each)).toList();
        long kept = standing.stream()
                .mapToLong(
                        each -> each.type() == OperationType.CAPTURE || each.type() == OperationType.CHARGEBACK_REVERSAL
                                ? each.amount()
                                : -each.amount())
                .sum();
        boolean cameBack = ofLeg.stream()
                .anyMatch(each -> each.type() == OperationType.CHARGEBACK_REVERSAL
                        || (each.type() == OperationType.REFUND && evidence.hasFailed(each)));
        Violation.unless(
                standing.stream()
                                        .filter(each -> each.type() == OperationType.REFUND)
                                        .count()
                                <= 1
                        && (kept <= 0 || cameBack),
                "%s is compensated, but a leg has %s",
                checkout,
                ofLeg);
    }

    /**
     * A reversal is for the capture, less the facts that the shard had booked when it opened the attempt. Those are at least
     * the ones that the journal has before the capture, and at most those that the gateway had made.
     */
    private static void checkAmount(Evidence evidence, OperationRecord reversal, List<OperationRecord> ofLeg) {
        OperationRecord capture = ofLeg.stream()
                .filter(each -> each.id().equals(reversal.parent()))
                .findFirst()
                .orElseThrow();
        List<String> known = evidence.entriesByOwner().getOrDefault(capture.checkout(), List.of()).stream()
                .filter(entry -> capture.seller() == null
                        || entry.path("seller").asString().equals(capture.seller()))
                .takeWhile(entry -> !entry.path("kind").asString().equals("capture_held"))
                .map(entry -> entry.path("gateway_operation").asString(""))
                .toList();
        Set<Long> disputed = Set.of(0L);
        for (OperationRecord fact : ofLeg) {
            if (fact.type().isStartedByGateway() && fact.createdUs() <= reversal.createdUs()) {
                long change = fact.type() == OperationType.CHARGEBACK ? fact.amount() : -fact.amount();
                disputed = disputed.stream()
                        .flatMap(sum ->
                                known.contains(fact.id()) ? Stream.of(sum + change) : Stream.of(sum, sum + change))
                        .collect(Collectors.toSet());
            }
        }
        Violation.unless(
                !known.contains(capture.id())
                        && disputed.stream().anyMatch(sum -> reversal.amount() == capture.amount() - Math.max(0, sum)),
                "%s has the wrong amount, after %s of %s",
                reversal,
                known,
                ofLeg);
    }

    /** @param disturbed the sellers whose reversals {@link #checkUndone} has looked at */
    private static Stream<String> expected(
            Resource resource, List<Resource.Leg> legs, List<String> found, List<String> disturbed) {
        String hold = line(
                OperationType.AUTHORIZATION,
                "",
                legs.stream().mapToLong(Resource.Leg::amount).sum());
        String release = line(OperationType.VOID, "", 0);
        // An order's one capture leaves nothing held, and Stripe can't cancel such an intent.
        boolean isSpent =
                legs.getFirst().seller().isEmpty() && found.contains(line(OperationType.CAPTURE, legs.getFirst()));
        return switch (resource.outcome()) {
            case "completed" ->
                Stream.concat(Stream.of(hold), legs.stream().map(leg -> line(OperationType.CAPTURE, leg)));
            case "compensated" ->
                !found.contains(hold)
                        ? Stream.empty()
                        : Stream.concat(
                                isSpent && !found.contains(release) ? Stream.of(hold) : Stream.of(hold, release),
                                legs.stream()
                                        .filter(leg -> found.contains(line(OperationType.CAPTURE, leg)))
                                        .flatMap(leg -> disturbed.contains(leg.seller())
                                                ? Stream.of(line(OperationType.CAPTURE, leg))
                                                : Stream.of(
                                                        line(OperationType.CAPTURE, leg),
                                                        line(OperationType.REFUND, leg))));
            case "succeeded" -> Stream.of(line(OperationType.REFUND, legs.getFirst()));
            case "paid", "returned" -> Stream.of(line(OperationType.PAYOUT, legs.getFirst()));
            default -> Stream.empty();
        };
    }

    private static String line(OperationType type, Resource.Leg leg) {
        return line(type, leg.seller(), leg.amount());
    }

    private static String line(OperationType type, String seller, long amount) {
        return type + " " + seller + ' ' + amount;
    }
}

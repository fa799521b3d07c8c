package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Compares a restored cluster with what the lost one last showed, and with the gateway's true record. Every outcome that left
 * a trace there is back with its reason, nothing that had failed is made, and no seller is credited with money that is gone.
 */
final class RestoredOutcomes {
    private static final Set<String> OPEN = Set.of("pending", "compensating");

    private final World world;
    private final List<Purchase> purchases;

    /** By path. A 404 has no status of a payment's. */
    private final Map<String, JsonNode> lastShown = new HashMap<>();

    private List<OperationRecord> untilResume = List.of();

    /** Reads the cluster that is about to be lost, all at once. */
    RestoredOutcomes(World world, List<Purchase> purchases) {
        this.world = world;
        this.purchases = purchases;
        List<String> paths = purchases.stream()
                .flatMap(each -> Stream.concat(
                        Stream.of(each.path()), each.transfers.stream().map(Purchase.Call::path)))
                .toList();
        paths.forEach(path -> world.client().insist("GET", path, "", reply -> lastShown.put(path, reply.body())));
        Violation.unless(world.time().passUntil(() -> lastShown.size() == paths.size(), 60_000), "reads hang");
    }

    boolean wasFinal(String path) {
        return Set.of("succeeded", "paid", "returned", "failed").contains(status(shown(path)));
    }

    void noteResume() {
        untilResume = world.gateway().operations();
    }

    void check() {
        List<OperationRecord> all = world.gateway().operations();
        Set<String> old = untilResume.stream().map(OperationRecord::id).collect(Collectors.toSet());
        for (Purchase purchase : purchases) {
            JsonNode before = shown(purchase.path());
            JsonNode after = read(purchase.path());
            List<OperationRecord> traces = of(purchase, untilResume);
            world.time().count("checkouts " + status(before) + ", and then " + status(after), 1);
            Violation.unless(
                    !OPEN.contains(status(after)) && agrees(before, after, traces),
                    "%s became %s, with %s",
                    before,
                    after,
                    traces);
            for (OperationRecord made : of(purchase, all)) {
                Violation.unless(
                        old.contains(made.id()) || mayBeNew(made, before, after), "%s is new for %s", made, before);
            }
            purchase.transfers.forEach(call -> checkTransfer(call.path(), traces));
        }
        checkBalances();
        List<JsonNode> unexplained = world.client()
                .get("/v1/reconciliation/breaks?limit=1000")
                .path("breaks")
                .valueStream()
                .filter(open -> !open.path("cause").asString().endsWith("_refunded"))
                .toList();
        JsonNode totals = world.client().get("/v1/reconciliation");
        Violation.unless(
                unexplained.isEmpty() && totals.path("totals_match").asBoolean(),
                "the books and the feed differ: %s, %s",
                unexplained,
                totals);
    }

    private static boolean agrees(JsonNode before, JsonNode after, List<OperationRecord> traces) {
        boolean isVoided = has(traces, OperationType.VOID);
        boolean hasSign = isVoided || traces.stream().anyMatch(RestoredOutcomes::isReversal);
        boolean sameReason = before.path("reason").equals(after.path("reason"));
        boolean ofLegs = before.path("legs").valueStream().allMatch(leg -> legAgrees(leg, after));
        boolean wasDeclined = before.path("reason").asString("").equals("authorization_declined")
                && has(traces, OperationType.AUTHORIZATION);
        boolean sameCode = before.path("decline_code").equals(after.path("decline_code"));
        boolean wasHeld = traces.stream()
                .anyMatch(each ->
                        each.type() == OperationType.AUTHORIZATION && each.status() == OperationStatus.SUCCEEDED);
        boolean showsLegs = has(traces, OperationType.CAPTURE)
                || (wasHeld && isVoided && before.path("legs").valueStream().allMatch(leg -> leg.has("finished_at")));
        return ofLegs
                && (!wasDeclined || (sameReason && sameCode))
                && (!isSettled(before) || before.has("decline_code") || !after.has("decline_code"))
                && (!before.has("per_leg") || after.has("per_leg") || !showsLegs)
                && switch (status(before)) {
                    case "completed" -> status(after).equals("completed");
                    case "compensated", "compensating" -> {
                        boolean isUndone = status(after).equals("compensated");
                        if (hasSign) {
                            yield isUndone && sameReason;
                        }
                        // Its cancel or timeout never reached the gateway, or nothing of it did.
                        yield isUndone || traces.isEmpty() || status(before).equals("compensating");
                    }
                    default -> true;
                }
                && (!status(after).equals("authorized")
                        || !isVoided
                        || (status(before).equals("authorized") && hasVoidedOnlySpares(traces)))
                && (!status(after).equals("404") || traces.isEmpty());
    }

    /** A gateway that dropped a key has made a second hold, which the lost cluster freed while it kept the first. */
    private static boolean hasVoidedOnlySpares(List<OperationRecord> traces) {
        return traces.stream()
                .filter(each ->
                        each.type() == OperationType.AUTHORIZATION && each.status() == OperationStatus.SUCCEEDED)
                .anyMatch(hold -> traces.stream()
                        .noneMatch(each ->
                                each.type() == OperationType.VOID && hold.id().equals(each.parent())));
    }

    private static boolean legAgrees(JsonNode leg, JsonNode after) {
        return !status(leg).equals("captured")
                || !leg.has("capture")
                || after.path("legs")
                        .valueStream()
                        .anyMatch(now -> now.path("seller").equals(leg.path("seller"))
                                && status(now).equals("captured")
                                && now.path("capture").equals(leg.path("capture")));
    }

    /** A checkout that is undone frees its hold and returns its captures. One whose shopper had yet to be heard of goes on. */
    private static boolean mayBeNew(OperationRecord made, JsonNode before, JsonNode after) {
        return switch (made.type()) {
            case VOID -> true;
            case REFUND -> isReversal(made) && status(after).equals("compensated") && !isSettled(before);
            case CAPTURE -> Set.of("requires_action", "pending").contains(status(before));
            default -> false;
        };
    }

    private static boolean isSettled(JsonNode checkout) {
        return status(checkout).equals("compensated") || status(checkout).equals("completed");
    }

    private void checkTransfer(String path, List<OperationRecord> traces) {
        String id = path.substring(path.lastIndexOf('/') + 1);
        List<OperationRecord> own = traces.stream()
                .filter(each ->
                        !each.type().isStartedByGateway() && (id.equals(each.refund()) || id.equals(each.payout())))
                .toList();
        String before = status(shown(path));
        String after = status(read(path));
        boolean moved = own.stream().anyMatch(each -> each.status() == OperationStatus.SUCCEEDED);
        boolean readsMoved = Set.of("succeeded", "paid", "returned").contains(after);
        // One that failed late moved nothing, and is forgotten unless it is sent again.
        boolean isKept = !before.equals("succeeded") || after.equals(before) || after.equals("404");
        Violation.unless(
                isKept && !after.equals("pending") && (moved ? readsMoved : !readsMoved || !own.isEmpty()),
                "%s was %s, and is %s, with %s",
                path,
                before,
                after,
                own);
    }

    /** Each seller has one leg, with no fee, and bears what is taken back of it up to its amount. */
    void checkBalances() {
        List<OperationRecord> all = world.gateway().operations();
        for (Purchase purchase : purchases) {
            JsonNode checkout = read(purchase.path());
            for (String seller : purchase.sellers) {
                List<OperationRecord> own = of(purchase, all).stream()
                        .filter(each -> seller.equals(each.seller()))
                        .toList();
                List<OperationRecord> shared = of(purchase, all).stream()
                        .filter(each -> each.seller() == null
                                && each.type() != OperationType.AUTHORIZATION
                                && each.type() != OperationType.VOID)
                        .toList();
                long kept = sum(own, OperationType.CAPTURE)
                        - sum(own, OperationType.REFUND)
                        - sum(own, OperationType.CHARGEBACK)
                        + sum(own, OperationType.CHARGEBACK_REVERSAL)
                        + keptOfOneCapture(purchase, seller, checkout, shared);
                boolean isSold = checkout.path("legs")
                        .valueStream()
                        .anyMatch(leg -> leg.path("seller").asString().equals(seller)
                                && status(leg).equals("captured")
                                && checkout.path("reason").isMissingNode());
                long due = (isSold ? Math.max(0, kept) : 0)
                        - sum(own, OperationType.PAYOUT)
                        + sum(own, OperationType.PAYOUT_RETURN);
                long payable = read("/v1/accounts/seller:" + seller + ":payable?currency=USD")
                        .path("balance")
                        .asLong();
                boolean isOpen = OPEN.contains(status(checkout))
                        || Stream.concat(own.stream(), shared.stream())
                                .anyMatch(each -> each.status() == OperationStatus.PENDING);
                Violation.unless(
                        isOpen ? payable <= Math.max(due, kept) : payable == due,
                        "%s is owed %d, not %d, for %s, with %s",
                        seller,
                        payable,
                        due,
                        checkout,
                        own);
            }
        }
    }

    /** These disputes are all of whole captures, so each takes the whole leg. */
    private static long keptOfOneCapture(
            Purchase purchase, String seller, JsonNode checkout, List<OperationRecord> shared) {
        if (sum(shared, OperationType.CAPTURE) == 0
                || sum(shared, OperationType.CHARGEBACK) > sum(shared, OperationType.CHARGEBACK_REVERSAL)) {
            return 0;
        }
        long sold = checkout.path("legs")
                .valueStream()
                .filter(leg -> leg.path("seller").asString().equals(seller))
                .mapToLong(leg -> (checkout.has("per_leg") ? leg.path("capture") : leg)
                        .path("amount")
                        .asLong(0))
                .sum();
        List<OperationRecord> refunds = shared.stream()
                .filter(each -> purchase.transfers.stream()
                        .anyMatch(call -> call.path().endsWith("/refunds/" + each.refund())
                                && call.body().contains('"' + seller + '"')))
                .toList();
        return sold - sum(refunds, OperationType.REFUND);
    }

    private static long sum(List<OperationRecord> operations, OperationType type) {
        return operations.stream()
                .filter(each -> each.type() == type && each.status() == OperationStatus.SUCCEEDED)
                .mapToLong(OperationRecord::amount)
                .sum();
    }

    private static boolean isReversal(OperationRecord operation) {
        return operation.type() == OperationType.REFUND && operation.refund() == null;
    }

    private static boolean has(List<OperationRecord> operations, OperationType type) {
        return operations.stream().anyMatch(each -> each.type() == type);
    }

    private static List<OperationRecord> of(Purchase purchase, List<OperationRecord> operations) {
        return operations.stream()
                .filter(each -> purchase.id.equals(each.checkout())
                        || (each.seller() != null && purchase.sellers.contains(each.seller())))
                .toList();
    }

    private JsonNode shown(String path) {
        return requireNonNull(lastShown.get(path));
    }

    private JsonNode read(String path) {
        return world.client().await("GET", path, "").body();
    }

    private static String status(JsonNode shown) {
        return shown.path("status").asString();
    }
}

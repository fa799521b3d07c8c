package pay.tessaly.load.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Transfer;
import pay.tessaly.load.plan.Ids;
import pay.tessaly.load.plan.Plan;

/** The gateway's record, folded into tables. Any thread may add, in any order. */
final class GatewayFacts {
    final GatewayTrail checkouts;
    final GatewayTrail transfers;
    final Movements authorizations;
    final Movements captures;
    final Movements reversals;
    final Movements transferred;
    final MarketFacts market;
    final SpareHolds spareHolds;
    final GatewayFees fees;

    private record Span(long fromUs, long toUs) {}

    private final History history;
    private final Plan plan;
    private final long aloneSinceUs;
    private final long[] voidedUs;
    private final long[] firstCaptureUs;
    private final Map<Integer, List<Span>> followedSpans = new ConcurrentHashMap<>();
    private final LongAdder operations = new LongAdder();
    private final LongAdder strangers = new LongAdder();

    GatewayFacts(History history, long aloneSinceUs) {
        this.aloneSinceUs = aloneSinceUs;
        this.history = history;
        plan = history.plan();
        market = new MarketFacts(history);
        spareHolds = new SpareHolds(history);
        fees = new GatewayFees(history.findings(), aloneSinceUs);
        checkouts = new GatewayTrail(plan.checkouts());
        transfers = new GatewayTrail(history.transferCount());
        authorizations = new Movements(plan.checkouts());
        captures = new Movements(plan.legs());
        reversals = new Movements(plan.legs());
        transferred = new Movements(history.transferCount());
        voidedUs = Sightings.never(plan.checkouts());
        firstCaptureUs =
                Sightings.never(plan.workload().client().manualCapture().share() > 0 ? plan.checkouts() : 0);
    }

    int partOf(GatewayOperation operation) {
        return GatewayFees.isFee(operation)
                ? plan.part().ownerOf(operation.id().hashCode())
                : plan.ids().partOf(operation.checkout(), operation.transfer());
    }

    synchronized void add(GatewayOperation operation) {
        if (GatewayFees.isFee(operation)) {
            fees.add(operation);
            return;
        }
        if (plan.ids().isMarketOrder(operation.checkout())) {
            operations.increment();
            market.add(operation);
            return;
        }
        boolean isTransfer = !operation.transfer().isEmpty();
        int number = isTransfer
                ? plan.ids().number(operation.transfer(), history.transferCount())
                : plan.ids().number(operation.checkout(), plan.checkouts());
        if (number == Ids.MALFORMED) {
            history.findings().broken(Promise.ONCE, "nobody asked for " + operation);
        } else if (number == Ids.OTHER_RUN) {
            strangers.add(operation.createdUs() > aloneSinceUs ? 1 : 0);
        } else if (number != Ids.OTHER_PART) {
            operations.increment();
            if (isTransfer) {
                addToTransfer(number, operation);
            } else if (spareHolds.hasMovedOn(number)) {
                spareHolds.add(number, operation);
            } else {
                addToCheckout(number, operation);
            }
        }
    }

    private void addToCheckout(int checkout, GatewayOperation operation) {
        checkouts.add(checkout, operation);
        if (operation.type() == OperationType.CAPTURE && plan.isManual(checkout)) {
            firstCaptureUs[checkout] = Math.min(firstCaptureUs[checkout], operation.createdUs());
        }
        if (history.isFollowed(checkout)) {
            followedSpans
                    .computeIfAbsent(checkout, _ -> new ArrayList<>())
                    .add(new Span(operation.workFromUs(), operation.workToUs()));
        }
        if (operation.outcome() != Outcome.SUCCEEDED) {
            return;
        }
        boolean fits = switch (operation.type()) {
            case AUTHORIZATION -> {
                authorizations.add(checkout, operation.id());
                yield isFor(operation, plan.total(checkout), plan.currency(checkout));
            }
            case CAPTURE -> addToLeg(captures, checkout, operation);
            case REFUND -> addToLeg(reversals, checkout, operation);
            case VOID -> {
                voidedUs[checkout] = Math.min(voidedUs[checkout], operation.decidedUs());
                yield true;
            }
            case PAYOUT,
                    CHARGEBACK,
                    PAYOUT_RETURN,
                    CHARGEBACK_REVERSAL,
                    FEE,
                    FEE_REVERSAL,
                    BANK_TRANSFER,
                    RESERVE_HOLD -> false;
        };
        if (!fits) {
            history.checkouts().broken(Promise.ONCE, checkout, "didn't ask for " + operation);
        }
    }

    private boolean addToLeg(Movements movements, int checkout, GatewayOperation operation) {
        if (operation.seller().isEmpty()) {
            // Only a gateway with one capture for an order takes one that names no seller. It pays for every leg.
            IntStream.range(plan.firstLeg(checkout), plan.endLeg(checkout))
                    .forEach(leg -> movements.add(leg, operation.id()));
            return isFor(operation, plan.total(checkout), plan.currency(checkout));
        }
        int leg = plan.legOf(checkout, operation.seller());
        if (leg >= 0) {
            movements.add(leg, operation.id());
        }
        return leg >= 0 && isFor(operation, plan.amount(leg), plan.currency(checkout));
    }

    private void addToTransfer(int number, GatewayOperation operation) {
        transfers.add(number, operation);
        if (operation.outcome() != Outcome.SUCCEEDED) {
            return;
        }
        transferred.add(number, operation.id());
        Transfer transfer = history.transfer(number);
        boolean fits = switch (transfer) {
            case Transfer.Payout _ -> operation.type() == OperationType.PAYOUT;
            case Transfer.Refund refund ->
                operation.type() == OperationType.REFUND
                        && operation.checkout().equals(plan.ids().of(refund.checkout()));
        };
        boolean isOfWholeOrder =
                operation.type() == OperationType.REFUND && operation.seller().isEmpty();
        if (!fits
                || !(isOfWholeOrder || operation.seller().equals(Ids.seller(transfer.seller())))
                || !isFor(operation, transfer.amount(), transfer.currency())) {
            history.transfers().broken(Promise.ONCE, number, "didn't ask for " + operation);
        }
    }

    private static boolean isFor(GatewayOperation operation, long amount, String currency) {
        return operation.amount() == amount && operation.currency().equals(currency);
    }

    /** When the checkout's first void succeeded. */
    long voidedUs(int checkout) {
        return voidedUs[checkout];
    }

    /** When a manual checkout's first capture reached the gateway. */
    long firstCaptureUs(int checkout) {
        return firstCaptureUs[checkout];
    }

    /** How long the gateway was working on at least one operation of a followed checkout. */
    long workingUs(int checkout) {
        List<Span> spans = new ArrayList<>(followedSpans.getOrDefault(checkout, List.of()));
        spans.sort(Comparator.comparingLong(Span::fromUs));
        long totalUs = 0;
        long coveredToUs = Long.MIN_VALUE;
        for (Span span : spans) {
            totalUs += Math.max(0, span.toUs() - Math.max(span.fromUs(), coveredToUs));
            coveredToUs = Math.max(coveredToUs, span.toUs());
        }
        return totalUs;
    }

    long operations() {
        return operations.sum();
    }

    /** Operations made during the run for resources that aren't the run's. */
    long strangers() {
        return strangers.sum();
    }
}

package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.checkout.Clawbacks;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;

/**
 * A checkout shard's records. Its late facts are chargebacks, won disputes, and captures and refunds that fail late.
 *
 * @param effects the shard's, since a late fact can start calls
 */
public record CheckoutBooks(Orchestrator shard, Effects effects) implements Books {
    /** Held checkouts move no money, but looking through many would stall the shard. */
    private static final int MAX_CHECKOUTS_LOOKED_AT = 5000;

    @Override
    public void post(Entry entry, long nowMs) {
        shard.post(entry);
    }

    @Override
    public boolean owes(Predicate<Entry> which) {
        return shard.outbox().holds(which);
    }

    /** The rows of a checkout that is in doubt are the lost cluster's, and so become breaks. */
    @Override
    public boolean isOpen(String sagaKey) {
        return shard.isOpen(sagaKey) && !shard.restoration().doubts(sagaKey);
    }

    @Override
    public boolean isBusy() {
        return shard.outbox().size() > 0
                || shard.openCheckoutCount() > MAX_CHECKOUTS_LOOKED_AT
                || Books.hasOpenCall(shard);
    }

    @Override
    public FeatureLevel level() {
        return shard.level();
    }

    /** A fact is matched by its parent. Its reference only says where to look, and other operations may have it too. */
    @Override
    public Fit fit(Movement fact, OperationRef parent) {
        if (!level().atLeast(FeatureLevel.V0_3)) {
            return new FirstLevelChargebacks(shard).fit(fact, parent);
        }
        boolean fitsKind = switch (fact.type()) {
            case CHARGEBACK, CHARGEBACK_REVERSAL, CAPTURE_FAILURE -> parent.kind() == OperationRef.Kind.CAPTURE;
            case REFUND_FAILURE ->
                parent.kind() == OperationRef.Kind.REFUND || parent.kind() == OperationRef.Kind.REVERSAL;
            default -> false;
        };
        if (!fitsKind
                || !(shard.find(parent.owner()) instanceof Checkout checkout)
                || !checkout.order().currency().equals(fact.currency())) {
            return Fit.NEVER;
        }
        CheckoutSteps steps = checkout.steps();
        boolean isRefund = parent.kind() == OperationRef.Kind.REFUND;
        int charge = isRefund ? checkout.order().legOf(sellerOf(parent)) : steps.chargeOf(parent.part());
        if (!(isRefund ? charge >= 0 : steps.isCharge(charge))
                || !steps.needsCard(charge)
                || shard.restoration().doubts(checkout, charge)) {
            return Fit.NEVER;
        }
        Step step = requireNonNull(stepOf(parent));
        long amount = refundOf(parent) instanceof Refund refund
                ? refund.shares().card()
                : checkout.soldCard(charge) - step.withheld();
        boolean inAnyOrder = level().atLeast(FeatureLevel.V0_4);
        boolean isUnopened = step.isUnused() && !checkout.isFinal();
        if (isUnopened && !(inAnyOrder && !fact.type().isFailure() && checkout.mayCaptureEarly(level()))) {
            return Fit.LATER;
        }
        boolean isNamed = step.operation().equals(fact.parent());
        boolean isOwn = isNamed && step.hasSucceeded();
        // A chargeback may overtake its capture's answer, and must count before that answer can start a refund.
        boolean fits = fact.type().isFailure()
                ? isOwn && fact.amount() == amount
                : isOwn || step.isOpen() || isUnopened || (inAnyOrder && isNamed);

        return fits && shard.clawbacks().admits(checkout, clawback(fact, parent, checkout)) ? Fit.NOW : Fit.NEVER;
    }

    @Override
    public OperationName nameOf(Difference found) {
        return OperationName.ofCheckout(found.owner(), found.either().id());
    }

    @Override
    public Declines declines() {
        return shard.declines();
    }

    @Override
    public void heardDecline(OperationRef ref) {
        shard.heardDecline(ref);
    }

    @Override
    public @Nullable Step stepOf(OperationRef ref) {
        if (ref.kind() == OperationRef.Kind.REFUND) {
            return refundOf(ref) instanceof Refund refund ? refund.step() : null;
        }
        if (!(shard.find(ref.owner()) instanceof Checkout checkout)) {
            return null;
        }
        int charge = checkout.steps().chargeOf(ref.part());
        boolean isOfHold = ref.part().isEmpty() && Movement.Type.failureOf(ref.kind()) == null;
        if (isOfHold
                || !checkout.steps().isCharge(charge)
                || shard.restoration().doubts(checkout, charge)) {
            return null;
        }
        return ref.kind() == OperationRef.Kind.REVERSAL
                ? checkout.steps().reversal(charge)
                : checkout.steps().capture(charge);
    }

    /** Whether the checkout only waits for its shop or shopper, as it may for days, and this step neither has the operation nor is open. */
    public boolean waitsWithout(OperationRef ref, String operation) {
        if (ref.kind() == OperationRef.Kind.REFUND
                || !(shard.find(ref.owner()) instanceof Checkout checkout)
                || !(checkout.awaitsCaptureRequest() || checkout.awaitsShopper())
                || shard.restoration().doubts(checkout)) {
            return false;
        }
        Step step = stepOf(ref);
        return step == null || !(step.isOpen() || step.operation().equals(operation));
    }

    @Override
    public String sellerOf(OperationRef parent) {
        if (parent.kind() == OperationRef.Kind.REFUND) {
            return refundOf(parent) instanceof Refund refund ? refund.seller() : "";
        }
        List<String> sellers = sellersOf(parent);
        return sellers.size() == 1 ? sellers.getFirst() : "";
    }

    /** Those whose legs an operation moved money for. An order's one capture and its reversal name none. */
    List<String> sellersOf(OperationRef ref) {
        if (ref.kind() == OperationRef.Kind.REFUND) {
            return List.of(sellerOf(ref));
        }
        if (ref.part().isEmpty()
                && shard.find(ref.owner()) instanceof Checkout checkout
                && checkout.steps().hasOneCapture()) {
            return checkout.steps()
                    .legsOf(CheckoutSteps.NO_LEG)
                    .mapToObj(checkout.steps()::partOf)
                    .toList();
        }
        return List.of(ref.part());
    }

    @Override
    public List<LegShare> sharesOf(Movement fact, OperationRef parent) {
        if (sellersOf(parent).size() < 2) {
            return List.of();
        }
        Checkout checkout = (Checkout) requireNonNull(shard.find(parent.owner()));
        return shard.clawbacks().sharesOf(checkout, clawback(fact, parent, checkout));
    }

    /**
     * The shares depend on the refunds that were open, and on whether finance has moved them. Neither leaves a trace at the gateway. A
     * chargeback of the whole capture has only one division.
     */
    @Override
    public Optional<Difference> doubtOfShares(Movement fact, OperationRef parent) {
        if (fact.type() != Movement.Type.CHARGEBACK
                || !shard.restoration().isUnderWay()
                || sellersOf(parent).size() < 2
                || fact.amount()
                        >= ((Checkout) requireNonNull(shard.find(parent.owner()))).soldCard(CheckoutSteps.NO_LEG)) {
            return Optional.empty();
        }
        return Optional.of(new Difference(
                Difference.Cause.SHARES_IN_DOUBT, fact, fact, "", parent.owner(), "", gatewayOf(parent)));
    }

    @Override
    public boolean needsFeed(Movement fact, OperationRef parent) {
        boolean isWin = fact.type() == Movement.Type.CHARGEBACK_REVERSAL;
        if (!(isWin || fact.type() == Movement.Type.CHARGEBACK) || parent.kind() != OperationRef.Kind.CAPTURE) {
            return false;
        }
        List<LegShare> shares = sharesOf(fact, parent);
        // A restore books its lost wins from their rows, in the feed's order.
        if (!shares.isEmpty()
                && !shard.restoration().isUnderWay()
                && shard.clawbacks()
                        .dependsOnOrder((Checkout) requireNonNull(shard.find(parent.owner())), isWin, fact.amount())) {
            return true;
        }
        return isWin
                && (shares.isEmpty() ? List.of(new LegShare(sellerOf(parent), fact.amount())) : shares)
                        .stream()
                                .anyMatch(share -> shard.refundable()
                                        .mayMistakeWin(parent.owner(), share.seller(), share.amount()));
    }

    private @Nullable Saga refundOf(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.REFUND ? shard.find(Saga.key(ref.owner(), ref.part())) : null;
    }

    @Override
    public long book(Movement fact, OperationRef parent, long nowMs) {
        if (!level().atLeast(FeatureLevel.V0_3)) {
            return new FirstLevelChargebacks(shard).book(fact, parent);
        }
        shard.book(clawback(fact, parent, (Checkout) requireNonNull(shard.find(parent.owner()))), nowMs, effects);
        return 0;
    }

    private Clawbacks.Fact clawback(Movement fact, OperationRef parent, Checkout checkout) {
        String seller = sellerOf(parent);
        return new Clawbacks.Fact(
                Clawbacks.Kind.valueOf(fact.type().name()),
                parent.owner(),
                seller,
                parent.kind() == OperationRef.Kind.CAPTURE
                        ? fact.parent()
                        : checkout.steps()
                                .capture(checkout.order().legOf(seller))
                                .operation(),
                fact.id(),
                fact.amount(),
                parent.kind() == OperationRef.Kind.REFUND ? parent.part() : "");
    }
}

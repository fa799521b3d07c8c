package pay.tessaly.money.reconcile;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OneStepSaga;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Step;

/** What reconciliation needs of a shard's own records, whichever kind of shard it is. */
public sealed interface Books permits CheckoutBooks, PayoutBooks {
    SagaStateMachine shard();

    Effects effects();

    /** That of the checkout or payout. A shard that lacks it can only go by the hash. */
    default GatewayNumber gatewayOf(OperationRef ref) {
        return switch (shard().find(
                        ref.kind() == OperationRef.Kind.PAYOUT ? Saga.key(ref.owner(), ref.part()) : ref.owner())) {
            case Checkout checkout -> checkout.gateway();
            case OneStepSaga payout -> payout.gateway();
            case null, default -> GatewayNumber.BY_HASH;
        };
    }

    default Funding returnedToSources(OperationRef parent) {
        return this instanceof CheckoutBooks checkouts && level().atLeast(FeatureLevel.V0_6)
                ? checkouts.sellersOf(parent).stream()
                        .map(seller -> checkouts.shard().refundable().returnedToSources(parent.owner(), seller))
                        .reduce(Funding.NONE, Funding::plus)
                : Funding.NONE;
    }

    /** Whether a callback's fact is left to its row, since only the feed shows what came before it. */
    default boolean needsFeed(Movement fact, OperationRef parent) {
        return false;
    }

    /** What each leg would bear of a late fact that fits now. It is empty unless the fact concerns several. */
    default List<LegShare> sharesOf(Movement fact, OperationRef parent) {
        return List.of();
    }

    /** The break to open if a lost cluster may have given the legs other shares of this late fact. */
    default Optional<Difference> doubtOfShares(Movement fact, OperationRef parent) {
        return Optional.empty();
    }

    /** Of the operation that it is about. */
    OperationName nameOf(Difference found);

    /** Whether a late fact can be booked. */
    enum Fit {
        NOW,
        /** Work in flight decides how it is booked. */
        LATER,
        /** It takes back nothing that the shard knows of. */
        NEVER
    }

    FeatureLevel level();

    /** Only a checkout shard splits. */
    default Ownership ownership() {
        return this instanceof CheckoutBooks checkouts ? checkouts.shard().ownership() : Ownership.WHOLE;
    }

    void post(Entry entry, long nowMs);

    /** Whether such an entry has yet to reach the ledger. */
    boolean owes(Predicate<Entry> which);

    boolean isOpen(String sagaKey);

    /** Whether the shard may be moving money just now. */
    boolean isBusy();

    Fit fit(Movement fact, OperationRef parent);

    Declines declines();

    /** Must follow the saving of a decline. */
    default void heardDecline(OperationRef ref) {}

    /** The step that this call is an attempt at, or null if the shard has no such saga. */
    @Nullable
    Step stepOf(OperationRef ref);

    /** Whether no leader that had only this shard's commits can have made this call. */
    default boolean neverMeant(OperationRef ref) {
        Step reversal = ref.kind() == OperationRef.Kind.REVERSAL ? stepOf(ref) : null;
        boolean hasOwnSaga = ref.kind() == OperationRef.Kind.REFUND || ref.kind() == OperationRef.Kind.PAYOUT;
        return shard().find(hasOwnSaga ? Saga.key(ref.owner(), ref.part()) : ref.owner()) == null
                || isUnaskedCapture(ref)
                || (reversal != null && reversal.isUnused());
    }

    default boolean isUnaskedCapture(OperationRef ref) {
        Step capture = ref.kind() == OperationRef.Kind.CAPTURE ? stepOf(ref) : null;
        return capture != null
                && capture.isUnused()
                && shard().find(ref.owner()) instanceof Checkout checkout
                && !checkout.mayCaptureEarly(level());
    }

    /** Whom a late fact that fits concerns. It is empty if several legs share the fact. */
    String sellerOf(OperationRef parent);

    /** Books a late fact that fits now. Returns the part of its amount that is left for a break to take. */
    long book(Movement fact, OperationRef parent, long nowMs);

    static boolean hasOpenCall(SagaStateMachine book) {
        boolean[] found = {false};
        book.forEachOpenSaga(saga -> saga.forEachOpenCall(_ -> found[0] = true));
        return found[0];
    }
}

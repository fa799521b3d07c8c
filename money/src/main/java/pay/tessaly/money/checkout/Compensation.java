package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Step;

/** Undoes a checkout that was given up: it voids the hold and refunds every capture. */
final class Compensation {
    private Compensation() {}

    /**
     * Open calls are never abandoned: a capture can succeed even after the void, and must then be refunded too. A
     * former leader may also have sent captures before the authorization's outcome committed. Those are looked for only
     * after the void, when no more can be made.
     */
    static Phase advance(Checkout checkout, Context context) {
        CheckoutSteps steps = checkout.steps;
        steps.abandonChallenge(context);
        if (steps.authorization().hasSucceeded() && steps.voiding().isUnused()) {
            steps.open(Kind.VOID, NO_LEG, context);
        }
        boolean looksForCaptures = checkout.capturesInDoubt && checkout.mayCaptureEarly(context.level());
        for (int charge = steps.firstCharge(); charge < steps.endOfCharges(); charge++) {
            if (steps.capture(charge).isUnused()
                    && steps.voiding().hasSucceeded()
                    && looksForCaptures
                    && steps.needsCard(charge)) {
                steps.open(Kind.CAPTURE, charge, checkout.createdAtMs, context);
            }
            Step reversal = steps.reversal(charge);
            if (reversal.isWaived()
                    && isReversalDue(checkout, charge)
                    && context.level().atLeast(FeatureLevel.V0_4)) {
                reversal.markDoneBefore();
            }
            if (steps.capture(charge).hasSucceeded() && reversal.isUnused()) {
                CheckoutEntries.postHeld(checkout, charge, context);
                reversal.waive();
            }
            if (reversal.isWaived() && isReversalDue(checkout, charge)) {
                steps.open(Kind.REVERSAL, charge, context);
            }
        }
        return steps.anyOpen() || checkout.unposted > 0 ? Phase.UNDOING : Phase.COMPENSATED;
    }

    static boolean wasNeverMade(Checkout checkout, Step capture, Context context) {
        return capture.isDeclined()
                && capture.operation().isEmpty()
                && checkout.steps.voiding().hasSucceeded()
                && (context.level().atLeast(FeatureLevel.V0_4) || checkout.mayCaptureEarly(context.level()));
    }

    static boolean isReversalDue(Checkout checkout, int charge) {
        return checkout.steps.reversal(charge).withheldNext() < checkout.soldCard(charge);
    }
}

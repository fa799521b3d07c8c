package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Step;

/** Undoes a checkout that was given up: it voids the hold and refunds every capture. */
final class Compensation {
    private Compensation() {}

    /**
     * Open calls are never abandoned: a capture can succeed even after the void, and must then be refunded too. Those
     * that may have left early are looked for only after the void, when no more can be made.
     */
    static Phase advance(Checkout checkout, Context context) {
        CheckoutSteps steps = checkout.steps;
        steps.abandonChallenge(context);
        if (steps.authorization().hasSucceeded() && steps.voiding().isUnused()) {
            steps.open(Kind.VOID, NO_LEG, context);
        }
        boolean looksForCaptures = checkout.capturesInDoubt && checkout.mayCaptureEarly(context.level());
        for (int leg = 0; leg < checkout.order().legCount(); leg++) {
            if (steps.capture(leg).isUnused()
                    && steps.voiding().hasSucceeded()
                    && looksForCaptures
                    && checkout.order().needsCard(leg)) {
                steps.open(Kind.CAPTURE, leg, checkout.createdAtMs, context);
            }
            Step reversal = steps.reversal(leg);
            if (reversal.isWaived()
                    && isReversalDue(checkout, leg)
                    && context.level().atLeast(FeatureLevel.V0_4)) {
                reversal.markDoneBefore();
            }
            if (steps.capture(leg).hasSucceeded() && reversal.isUnused()) {
                CheckoutEntries.post(checkout, EntryKind.CAPTURE_HELD, leg, steps.capture(leg), context);
                reversal.waive();
            }
            if (reversal.isWaived() && isReversalDue(checkout, leg)) {
                steps.open(Kind.REVERSAL, leg, context);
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

    static boolean isReversalDue(Checkout checkout, int leg) {
        return checkout.steps.reversal(leg).withheldNext() < checkout.sold(leg).card();
    }
}

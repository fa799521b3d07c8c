package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import pay.tessaly.base.Text;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.checkout.Checkout.Reason;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Step;

/** Records what the gateway has answered for a checkout's step, and acts on it. */
final class StepOutcomes {
    private StepOutcomes() {}

    static boolean settle(Checkout checkout, Outcome outcome, Context context) {
        Kind kind = outcome.ref().kind();
        int charge = kind == Kind.AUTHORIZATION
                ? CheckoutSteps.NO_LEG
                : checkout.steps.chargeOf(outcome.ref().part());
        Step step = checkout.steps.find(kind, charge);
        boolean isNews = step != null && step.settle(outcome, context.nowMs());
        if (isNews && kind == Kind.AUTHORIZATION && outcome.captureBeforeMs() != 0) {
            HoldExpiry.take(checkout, outcome.captureBeforeMs(), context);
        }
        if (isNews) {
            follow(checkout, kind, charge, context);
        }
        return isNews;
    }

    /** Like {@link #settle}, for a capture that has succeeded. */
    static boolean captured(Checkout checkout, Text part, int attempt, Text operation, Context context) {
        int charge = checkout.steps.chargeOf(part);
        boolean isNews = checkout.steps.isCharge(charge)
                && checkout.steps
                        .capture(charge)
                        .settle(attempt, Outcome.Result.SUCCEEDED, operation, Text.EMPTY, context.nowMs());
        if (isNews) {
            follow(checkout, Kind.CAPTURE, charge, context);
        }
        return isNews;
    }

    /** Acts on the outcome that a step has just taken. */
    private static void follow(Checkout checkout, Kind kind, int charge, Context context) {
        Step step = requireNonNull(checkout.steps.find(kind, charge));
        HiddenUndoing.settled(checkout, kind, step);
        if (kind == Kind.CAPTURE && step.isOpen()) {
            checkout.steps.skipLostKeys(charge, context);
        }
        if ((kind == Kind.CAPTURE || kind == Kind.REVERSAL)
                && checkout.steps.reversal(charge).isReduced()) {
            context.clawbacks().reviewCharge(checkout, charge, context);
        }
        if ((kind == Kind.REVERSAL && !step.hasSucceeded() && !Compensation.isReversalDue(checkout, charge))
                || (kind == Kind.CAPTURE && Compensation.wasNeverMade(checkout, step, context))) {
            step.waive();
        } else if (step.isOpen()) {
            checkout.steps.ifOpen(kind, charge, context.effects()::opened);
        } else if (step.isDeclined() && (kind == Kind.VOID || kind == Kind.REVERSAL)) {
            checkout.steps.open(kind, charge, context);
        } else if (step.isDeclined()
                && (kind == Kind.AUTHORIZATION
                        ? !PaymentAttempts.mayFollowDecline(checkout, context)
                        : checkout.steps.perLeg == null)) {
            HiddenUndoing.giveUp(
                    checkout,
                    kind == Kind.AUTHORIZATION ? Reason.AUTHORIZATION_DECLINED : Reason.CAPTURE_DECLINED,
                    context);
        } else if (kind == Kind.REVERSAL) {
            CheckoutEntries.postReversed(checkout, charge, context);
        }
        checkout.advance(context);
    }

    /** The gateway has taken back some of a capture, or given that up. One that failed can't be part of a sale. */
    static void clawedBack(Checkout checkout, boolean captureFailed, Context context) {
        if (checkout.phase.isUndecided() || checkout.phase == Phase.UNDOING) {
            if (captureFailed && checkout.steps.perLeg == null) {
                HiddenUndoing.giveUp(checkout, Reason.CAPTURE_DECLINED, context);
            }
            checkout.advance(context);
        }
    }
}

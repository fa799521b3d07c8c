package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;
import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import pay.tessaly.base.Text;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.checkout.Checkout.Reason;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Step;

/** Records what the gateway has answered for a checkout's step, and acts on it. */
final class StepOutcomes {
    private StepOutcomes() {}

    static boolean settle(Checkout checkout, Outcome outcome, Context context) {
        Kind kind = outcome.ref().kind();
        int leg = kind == Kind.AUTHORIZATION
                ? NO_LEG
                : checkout.order().legOf(outcome.ref().part());
        Step step = checkout.steps.find(kind, leg);
        boolean isNews = step != null && step.settle(outcome, context.nowMs());
        if (isNews) {
            follow(checkout, kind, leg, context);
        }
        return isNews;
    }

    /** Like {@link #settle}, for a capture that has succeeded. */
    static boolean captured(Checkout checkout, Text seller, int attempt, Text operation, Context context) {
        int leg = checkout.order().legOf(seller);
        boolean isNews = leg != NO_LEG
                && checkout.steps
                        .capture(leg)
                        .settle(attempt, Outcome.Result.SUCCEEDED, operation, Text.EMPTY, context.nowMs());
        if (isNews) {
            follow(checkout, Kind.CAPTURE, leg, context);
        }
        return isNews;
    }

    /** Acts on the outcome that a step has just taken. */
    private static void follow(Checkout checkout, Kind kind, int leg, Context context) {
        Step step = requireNonNull(checkout.steps.find(kind, leg));
        HiddenUndoing.settled(checkout, kind, step);
        if (kind == Kind.CAPTURE && step.isOpen()) {
            checkout.steps.skipLostKeys(leg, context);
        }
        if (leg != NO_LEG && checkout.steps.reversal(leg).isReduced()) {
            context.clawbacks().review(checkout, leg, false, context);
        }
        if ((kind == Kind.REVERSAL && !step.hasSucceeded() && !Compensation.isReversalDue(checkout, leg))
                || (kind == Kind.CAPTURE && Compensation.wasNeverMade(checkout, step, context))) {
            step.waive();
        } else if (step.isOpen()) {
            checkout.steps.ifOpen(kind, leg, context.effects()::opened);
        } else if (step.isDeclined() && (kind == Kind.VOID || kind == Kind.REVERSAL)) {
            checkout.steps.open(kind, leg, context);
        } else if (step.isDeclined()
                && (kind == Kind.AUTHORIZATION
                        ? !PaymentAttempts.mayFollowDecline(checkout, context)
                        : checkout.steps.perLeg == null)) {
            HiddenUndoing.giveUp(
                    checkout,
                    kind == Kind.AUTHORIZATION ? Reason.AUTHORIZATION_DECLINED : Reason.CAPTURE_DECLINED,
                    context);
        } else if (kind == Kind.REVERSAL) {
            CheckoutEntries.post(checkout, EntryKind.CAPTURE_REVERSED, leg, step, context);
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

package pay.tessaly.money.checkout;

import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.checkout.Checkout.Reason;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Verdict;

/** What a client, a shopper or the passing of time tells a checkout as a whole. */
final class CheckoutSignals {
    private CheckoutSignals() {}

    static Verdict cancel(Checkout checkout, Reason why, Context context) {
        if (checkout.phase == Phase.POSTING
                || checkout.phase == Phase.COMPLETED
                || (checkout.steps.perLeg != null && checkout.steps.perLeg.soldAmount() > 0)) {
            return Verdict.ALREADY_COMPLETED;
        }
        if (checkout.phase.isUndecided()) {
            HiddenUndoing.giveUp(checkout, why, context);
            checkout.advance(context);
            context.effects().accepted(act(checkout, "checkout.canceled"));
        }
        return Verdict.OK;
    }

    private static Act act(Checkout checkout, String type) {
        return Act.of(type, "").about(checkout.key(), "");
    }

    static Verdict capture(Checkout checkout, Context context) {
        if (!checkout.captureAsked && checkout.phase.isUndecided()) {
            checkout.captureAsked = true;
            context.effects().acceptedUnlessBy(checkout.keyName.toString(), act(checkout, "checkout.captured"));
            if (checkout.order().manualCapture()) {
                checkout.deadlineMs = context.nowMs() + checkout.order().timeoutS() * 1000L;
            }
            checkout.advance(context);
        }
        return checkout.captureAsked || checkout.reason() == Reason.NONE ? Verdict.OK : Verdict.ALREADY_COMPENSATED;
    }

    /** Its shopper wasn't done, or the gateway couldn't be asked. However late this is applied, it gives nothing up. */
    static Verdict lookLater(Checkout checkout, Context context) {
        if (checkout.steps.challenge != null && context.nowMs() >= checkout.dueMs()) {
            checkout.steps.challenge = checkout.steps.challenge.lookedAt(context);
        }
        return Verdict.OK;
    }

    static Verdict expire(Checkout checkout, Context context) {
        if (context.nowMs()
                >= (checkout.steps.challenge == null ? checkout.dueMs() : checkout.steps.challenge.expiresAtMs())) {
            if (checkout.awaitsMethod()) {
                checkout.giveUp(Reason.AUTHORIZATION_DECLINED, context);
            } else if (checkout.phase == Phase.HELD && checkout.steps.perLeg != null) {
                checkout.steps.perLeg.expire(context);
            } else {
                HiddenUndoing.giveUp(checkout, Reason.TIMED_OUT, context);
            }
            checkout.advance(context);
        }
        return Verdict.OK;
    }

    static void await(Checkout checkout, Challenge challenge, Context context) {
        checkout.steps.challenge = challenge;
        checkout.advance(context);
    }

    /** The time that its shopper took doesn't count against its timeout. */
    static void endWait(Checkout checkout, Outcome authorization, Context context) {
        checkout.steps.challenge = null;
        if (!checkout.order().manualCapture() || checkout.captureAsked) {
            checkout.deadlineMs = context.nowMs() + checkout.order().timeoutS() * 1000L;
        }
        StepOutcomes.settle(checkout, authorization, context);
    }
}

package pay.tessaly.money.checkout;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.checkout.Checkout.Reason;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Verdict;

/**
 * Keeps a client from hearing that a checkout was given up until the gateway shows that too. A restore from a backup
 * goes by the gateway's record. If that still showed only a hold or captures, the restored cluster could complete an
 * order that the client had been told was canceled. Until then the checkout reads as it did before. Nothing is hidden
 * below V0_6.
 */
public final class HiddenUndoing {
    private HiddenUndoing() {}

    /**
     * Hides it if a restore could take the checkout for wanted. That is so once it is capturing, even after a declined
     * capture, since one that has a row in the feed looks like a late failure. A hold is hidden only if it has one leg
     * and is canceled. A restore asks the client to confirm a hold of several legs, and sees a timeout from the hold's
     * deadline.
     */
    static void giveUp(Checkout checkout, Reason why, Context context) {
        boolean isSingleHold = checkout.phase == Phase.HELD
                && why == Reason.CANCELED
                && checkout.order().legCount() == 1;
        checkout.mayLookWanted |= (checkout.phase == Phase.CAPTURING || isSingleHold)
                && checkout.order().needsCard()
                && context.level().atLeast(FeatureLevel.V0_6);
        checkout.giveUp(why, context);
    }

    /** An earlier leader may have sent its captures early. This comes just before a cancel or a timeout. */
    static Verdict doubtCaptures(Checkout checkout, Context context) {
        if (checkout.phase == Phase.AUTHORIZING && !checkout.mayLookWanted) {
            checkout.mayLookWanted = true;
            checkout.advance(context);
        }
        return Verdict.OK;
    }

    /** Before a restore's resume no void leaves, and a cancel that is sent again must be answered. */
    static Verdict showAtOnce(Checkout checkout, Context context) {
        if (checkout.hidesUndoing()) {
            show(checkout);
            checkout.advance(context);
        }
        return Verdict.OK;
    }

    private static void show(Checkout checkout) {
        if (checkout.hidesUndoing() && checkout.steps.perLeg != null) {
            checkout.steps.perLeg.showCancel();
        }
        checkout.mayLookWanted = false;
    }

    static void settled(Checkout checkout, Kind kind, Step step) {
        boolean isSign = kind == Kind.AUTHORIZATION ? step.isDeclined() : kind != Kind.CAPTURE && !step.isOpen();
        if (isSign || checkout.phase != Phase.UNDOING) {
            show(checkout);
        }
    }

    static Verdict shownRefusal(Checkout checkout, Verdict refusal) {
        boolean tells = refusal == Verdict.ALREADY_COMPENSATED
                || refusal == Verdict.LEG_ALREADY_CANCELED
                || refusal == Verdict.CAPTURED_PER_LEG;
        return tells && checkout.hidesUndoing() ? Verdict.AWAITS_GATEWAY : refusal;
    }

    public static Phase shownPhase(Checkout checkout) {
        if (!checkout.hidesUndoing()) {
            return checkout.phase;
        }
        return checkout.steps.authorization().hasSucceeded() ? Phase.HELD : Phase.AUTHORIZING;
    }

    public static Reason shownReason(Checkout checkout) {
        return checkout.hidesUndoing() ? Reason.NONE : checkout.reason();
    }
}

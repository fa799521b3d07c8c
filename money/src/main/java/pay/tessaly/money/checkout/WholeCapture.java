package pay.tessaly.money.checkout;

import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.saga.OperationRef.Kind;

/** Sells all legs of a checkout together. {@link PerLeg} is the other way. */
final class WholeCapture {
    private WholeCapture() {}

    /** The key of a capture that may have left early is as old as the order. */
    static Phase captureLegs(Checkout checkout, Context context) {
        boolean early = checkout.mayCaptureEarly(context.level());
        CheckoutSteps steps = checkout.steps;
        for (int charge = steps.firstCharge(); charge < steps.endOfCharges(); charge++) {
            if (!steps.needsCard(charge)) {
                continue;
            }
            if (early) {
                steps.capture(charge).open(checkout.createdAtMs);
            } else {
                steps.open(Kind.CAPTURE, charge, context);
            }
        }
        if (early) {
            context.effects().capturesOpened(checkout);
        }
        return Phase.CAPTURING;
    }

    /** Sellers are credited only now, so money that may still be given back can never be paid out. */
    static Phase postSales(Checkout checkout, Context context) {
        for (int leg = 0; leg < checkout.order().legCount(); leg++) {
            CheckoutEntries.postSale(checkout, leg, context);
        }
        return Phase.POSTING;
    }
}

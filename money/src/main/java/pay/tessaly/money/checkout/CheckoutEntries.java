package pay.tessaly.money.checkout;

import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Step;

/** The entries that a checkout sends to the ledger, and waits for. */
final class CheckoutEntries {
    private CheckoutEntries() {}

    static void postSale(Checkout checkout, int leg, Context context) {
        if (checkout.steps.reversal(leg).isReduced()) {
            context.clawbacks().review(checkout, leg, true, context);
        }
        post(checkout, EntryKind.SALE, leg, checkout.steps.capture(leg), 0, context);
    }

    /** The charge of a checkout that is being undone has succeeded, and is owed back to the shopper. */
    static void postHeld(Checkout checkout, int charge, Context context) {
        Step capture = checkout.steps.capture(charge);
        checkout.steps.legsOf(charge).forEach(leg -> post(checkout, EntryKind.CAPTURE_HELD, leg, capture, 0, context));
    }

    static void postReversed(Checkout checkout, int charge, Context context) {
        Step reversal = checkout.steps.reversal(charge);
        long[] withheld = context.clawbacks().withheldByLeg(checkout, charge);
        checkout.steps
                .legsOf(charge)
                .filter(leg -> withheld[leg] < checkout.soldCard(leg))
                .forEach(leg -> post(checkout, EntryKind.CAPTURE_REVERSED, leg, reversal, withheld[leg], context));
    }

    private static void post(Checkout checkout, EntryKind kind, int leg, Step step, long withheld, Context context) {
        Funding sources = checkout.steps.soldFunding(leg);
        boolean isWhole = kind == EntryKind.SALE || (withheld == 0 && sources.isEmpty());
        Split split = isWhole ? checkout.steps.soldSplit(leg) : Split.whole(checkout.soldCard(leg) - withheld);
        checkout.unposted++;
        Deferral deferral = kind == EntryKind.SALE ? checkout.order().deferral(leg) : null;
        Funding funding = kind == EntryKind.SALE ? sources : Funding.NONE;
        Origin origin = Origin.UNKNOWN.at(checkout.gateway());
        context.post(
                new Entry(
                        kind,
                        checkout.order().seller(leg),
                        checkout.order().currencyText(),
                        split,
                        checkout.keyText(),
                        Text.EMPTY,
                        step.operationText(),
                        deferral,
                        origin,
                        funding,
                        0),
                checkout);
    }

    /** The ledger has acknowledged one of this checkout's entries. Returns whether that changed it. */
    static boolean posted(Checkout checkout, Outbox.Owed owed, Context context) {
        checkout.unposted--;
        if (checkout.steps.perLeg != null) {
            checkout.steps.perLeg.posted(checkout.order().legOf(owed.entry().seller()), context);
        } else if (checkout.unposted > 0) {
            return false;
        }
        checkout.advance(context);
        return true;
    }
}

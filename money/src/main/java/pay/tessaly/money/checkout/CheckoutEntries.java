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
        post(checkout, EntryKind.SALE, leg, checkout.steps.capture(leg), context);
    }

    static void post(Checkout checkout, EntryKind kind, int leg, Step step, Context context) {
        Funding sources = checkout.steps.soldFunding(leg);
        boolean isWhole = kind == EntryKind.SALE || (step.withheld() == 0 && sources.isEmpty());
        Split split = isWhole ? checkout.steps.soldSplit(leg) : Split.whole(checkout.soldCard(leg) - step.withheld());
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

package pay.tessaly.api.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Fields;
import pay.tessaly.api.FundingJson;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.Split;

/** Reads an order's legs. */
final class LegFields {
    static final Set<String> ALL = Set.of(
            "seller",
            FundingJson.PLATFORM,
            "amount",
            "fee",
            "tax",
            FundingJson.FUNDING,
            PayableFields.AT,
            PayableFields.ON_RELEASE);

    private LegFields() {}

    static List<Order.Leg> read(List<Fields> asked) {
        List<Order.Leg> legs = new ArrayList<>();
        for (Fields leg : asked) {
            String party = FundingJson.party(leg);
            long amount = leg.amount("amount");
            long fee = leg.whole("fee", 0, Split.MAX_AMOUNT, 0);
            long tax = leg.whole("tax", 0, Split.MAX_AMOUNT, 0);
            if (fee + tax > amount) {
                throw leg.invalid("amount", "must be at least fee plus tax");
            }
            boolean isPlatform = Party.isPlatform(party);
            if (isPlatform) {
                requireNothingForSellers(leg, fee);
            }
            String name = Party.nameOf(party);
            for (Order.Leg earlier : legs) {
                if (Party.nameOf(earlier.seller()).equals(name)) {
                    throw leg.invalid(isPlatform ? FundingJson.PLATFORM : "seller", "has another leg in this checkout");
                }
            }
            legs.add(new Order.Leg(party, new Split(amount, fee, tax), FundingJson.read(leg, amount)));
        }
        return legs;
    }

    private static void requireNothingForSellers(Fields leg, long fee) {
        if (fee > 0) {
            throw leg.invalid("fee", "must be 0 on a platform leg, all of which is the platform's");
        }
        if (leg.has(PayableFields.AT) || leg.flag(PayableFields.ON_RELEASE)) {
            throw leg.invalid(
                    leg.has(PayableFields.AT) ? PayableFields.AT : PayableFields.ON_RELEASE,
                    "is only for a seller's leg, since a platform leg is never paid out");
        }
    }

    /** A gift card's own number would make an account of its own, and be kept for ever. */
    static void requireNoCardNumber(List<Order.Leg> legs, CardCheck cards) {
        for (int leg = 0; leg < legs.size(); leg++) {
            String party = legs.get(leg).seller();
            if (Party.isPlatform(party)) {
                cards.newlyChecked("platform", Party.nameOf(party));
            }
            for (Funding.Share share : legs.get(leg).funding().shares()) {
                cards.text("a source in legs[" + leg + "].funding", share.source());
            }
        }
    }
}

package pay.tessaly.money.checkout;

import pay.tessaly.base.Archive;
import pay.tessaly.money.ledger.Split;
import pay.tessaly.money.saga.Stored;

/** How much of each leg can still be refunded. A refund counts from its reservation, so racing ones can't overshoot. */
public record Refundable(Archive archive) {
    public Split left(String checkout, Order.Leg leg) {
        return leg.split().minus(taken(checkout, leg.seller()));
    }

    public void take(String checkout, String seller, Split share) {
        archive.append(
                Stored.REFUNDABLE,
                key(checkout, seller),
                taken(checkout, seller).plus(share));
    }

    void giveBack(String checkout, String seller, Split share) {
        archive.append(
                Stored.REFUNDABLE,
                key(checkout, seller),
                taken(checkout, seller).minus(share));
    }

    private Split taken(String checkout, String seller) {
        Archive.Item item = archive.find(key(checkout, seller));
        return item == null ? Split.whole(0) : Split.read(item.value());
    }

    private static String key(String checkout, String seller) {
        return checkout + '#' + seller;
    }
}

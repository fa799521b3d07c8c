package pay.tessaly.money.checkout;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.ProRata;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Stored;

/** How much of each leg can still be refunded. A refund counts from its reservation, so racing ones can't overshoot. */
public record Refundable(ShardHistory history) {
    public long left(String checkout, Order.Leg leg) {
        return find(checkout, leg.seller()).refundable(leg.split());
    }

    /** Gives the amount's fee and tax, or null if that much isn't left. */
    public @Nullable Split take(String checkout, Order.Leg leg, long amount, FeatureLevel level) {
        return take(checkout, leg, amount, null, level);
    }

    /** @param lost the fee and tax that a lost cluster gave it. They stand if the leg still has them, and the totals are evened out later */
    @Nullable
    Split take(String checkout, Order.Leg leg, long amount, @Nullable Split lost, FeatureLevel level) {
        LegBalance balance = find(checkout, leg.seller());
        if (amount > balance.refundable(leg.split())) {
            return null;
        }
        Split share = level.atLeast(FeatureLevel.V0_3)
                ? ProRata.next(leg.split(), balance.refunded, amount)
                : leg.split().minus(balance.refunded).share(amount);
        if (lost != null && !lost.equals(share) && fitsIn(leg.split(), balance.refunded.plus(lost))) {
            share = lost;
            balance.mayBeUneven = true;
        }
        balance.refunded = balance.refunded.plus(share);
        save(checkout, leg.seller(), balance);
        return share;
    }

    private static boolean fitsIn(Split whole, Split part) {
        return part.fee() <= whole.fee()
                && part.tax() <= whole.tax()
                && part.amount() - part.fee() - part.tax() <= whole.amount() - whole.fee() - whole.tax();
    }

    void giveBack(String checkout, String seller, Split share, FeatureLevel level) {
        LegBalance balance = find(checkout, seller);
        balance.giveBack(share, level);
        save(checkout, seller, balance);
    }

    LegBalance find(String checkout, String seller) {
        ShardHistory.Item item = history.find(key(checkout, seller));
        return item == null ? new LegBalance() : LegBalance.read(item.value());
    }

    void save(String checkout, String seller, LegBalance balance) {
        history.append(Stored.REFUNDABLE, key(checkout, seller), balance);
    }

    public static String key(String checkout, String seller) {
        return checkout + '#' + seller;
    }
}

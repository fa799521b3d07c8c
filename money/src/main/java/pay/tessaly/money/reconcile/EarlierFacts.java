package pay.tessaly.money.reconcile;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Saga;

/**
 * Adds a shard's late facts to what a new level keeps about them, as the shard reaches that level.
 *
 * @param positions of each fact's record, by its number from 1 to {@code count}
 */
record EarlierFacts(ShardHistory history, Books books, int count, IntToLongFunction positions) {
    void upgrade(FeatureLevel from, FeatureLevel to) {
        if (!from.atLeast(FeatureLevel.V0_3) && to.atLeast(FeatureLevel.V0_3)) {
            for (int number = 1; number <= count; number++) {
                handOver(number);
            }
        }
        if (!from.atLeast(FeatureLevel.V0_7) && to.atLeast(FeatureLevel.V0_7) && books instanceof PayoutBooks payouts) {
            countReturns(payouts.shard());
        }
    }

    private void handOver(int number) {
        switch (books) {
            case CheckoutBooks checkouts ->
                new FirstLevelChargebacks(checkouts.shard()).handOver(history, positions.applyAsLong(number));
            case PayoutBooks payouts -> {
                Movement fact = read(number).booked().movement();
                payouts.shard().noteFirstReturn(fact.parent(), fact.amount());
            }
        }
    }

    /** A return from before V0_5 names only its seller. */
    private void countReturns(Ledger shard) {
        Set<String> keys = new TreeSet<>();
        for (int number = 1; number <= count; number++) {
            LateFact fact = read(number);
            String seller = fact.booked().seller();
            if (!fact.transfer().isEmpty()) {
                keys.add(Saga.key(seller, fact.transfer()));
            } else if (!seller.isEmpty()) {
                shard.payoutsOf(seller).forEach(link -> keys.add(Saga.key(seller, link.text())));
            }
        }
        for (String key : keys) {
            Payout payout = shard.findWithReturns(key);
            if (payout != null && payout.returnedAmount() > 0) {
                shard.runReturns().add(payout, payout.returnedAmount(), true);
            }
        }
    }

    private LateFact read(int number) {
        return LateFact.read(history.read(positions.applyAsLong(number)).value());
    }
}

package pay.tessaly.money.reconcile;

import java.util.function.Predicate;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/** A ledger shard's records. Its late facts are returned payouts. */
public record PayoutBooks(Ledger shard) implements Books {
    @Override
    public void post(Entry entry, long nowMs) {
        shard.journal().post(entry, nowMs);
    }

    @Override
    public boolean owes(Predicate<Entry> which) {
        return false;
    }

    @Override
    public boolean isOpen(String sagaKey) {
        return shard.isOpen(sagaKey);
    }

    @Override
    public boolean isBusy() {
        return Books.hasOpenCall(shard);
    }

    @Override
    public FeatureLevel level() {
        return shard.level();
    }

    @Override
    public Fit fit(Movement fact, OperationRef parent) {
        boolean failed = fact.type() == Movement.Type.PAYOUT_FAILURE;
        Payout payout = shard.findWithReturns(Saga.key(parent.owner(), parent.part()));
        if (payout == null || !(failed || fact.type() == Movement.Type.PAYOUT_RETURN)) {
            return Fit.NEVER;
        }
        // Until the upgrade, a shard can't tell how much of a returned payout is left to come back.
        if (!payout.isFinal() || (payout.phase() == Payout.Phase.RETURNED && !level().atLeast(FeatureLevel.V0_3))) {
            return Fit.LATER;
        }
        return payout.returnable() > 0
                        && payout.step().operation().equals(fact.parent())
                        && payout.currency().equals(fact.currency())
                        && fact.amount() <= payout.returnable()
                        && (!failed || fact.amount() == payout.amount())
                ? Fit.NOW
                : Fit.NEVER;
    }

    @Override
    public String sellerOf(OperationRef parent) {
        return parent.owner();
    }

    @Override
    public long book(Movement fact, OperationRef parent, long nowMs) {
        shard.markReturned(Saga.key(parent.owner(), parent.part()), fact.amount(), nowMs);
        post(
                new Entry(
                        EntryKind.PAYOUT_RETURNED,
                        parent.owner(),
                        fact.currency(),
                        Split.whole(fact.amount()),
                        "",
                        parent.part(),
                        fact.id()),
                nowMs);
        return 0;
    }
}

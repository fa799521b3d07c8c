package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;

/** A ledger shard's records. Its late facts are returned payouts. */
public record PayoutBooks(Ledger shard, Effects effects) implements Books {
    /** For a shard with no leader. */
    public PayoutBooks(Ledger shard) {
        this(shard, Effects.NONE);
    }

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
        // A failure is of the whole payout, even if some of it has come back already.
        boolean isLeft = (failed && level().atLeast(FeatureLevel.V0_4))
                ? payout.step().hasSucceeded()
                : payout.returnable() > 0 && fact.amount() <= payout.returnable();
        return isLeft
                        && payout.step().operation().equals(fact.parent())
                        && payout.currency().equals(fact.currency())
                        && (!failed || fact.amount() == payout.amount())
                ? Fit.NOW
                : Fit.NEVER;
    }

    /** A record that lacks its row has no reference, so its payout is the one with that id at its gateway. */
    @Override
    public OperationName nameOf(Difference found) {
        String id = found.either().id();
        String[] payout = {found.seller().isEmpty() ? "" : found.partInReference()};
        if (found.reference().isEmpty()) {
            shard.payoutsWith(id).forEach(in -> {
                String key = in.text();
                if (Saga.ownerOf(key).equals(found.seller())
                        && shard.find(key) instanceof Payout known
                        && known.gateway().equals(found.gateway())) {
                    payout[0] = Saga.idOf(key);
                }
            });
        }
        return new OperationName(found.owner(), payout[0], id);
    }

    @Override
    public Declines declines() {
        return shard.declines();
    }

    @Override
    public @Nullable Step stepOf(OperationRef ref) {
        return shard.find(Saga.key(ref.owner(), ref.part())) instanceof Payout payout ? payout.step() : null;
    }

    @Override
    public String sellerOf(OperationRef parent) {
        return parent.owner();
    }

    @Override
    public long book(Movement fact, OperationRef parent, long nowMs) {
        String key = Saga.key(parent.owner(), parent.part());
        long returnable = requireNonNull(shard.findWithReturns(key)).returnable();
        long amount = Math.min(fact.amount(), returnable);
        if (fact.type() == Movement.Type.PAYOUT_RETURN) {
            shard.index(fact.id(), key);
        }
        if (returnable == 0) {
            return fact.amount();
        }
        shard.markReturned(key, amount, nowMs);
        effects.restated(key);
        shard.finance().risk().reserves().noteCredit(parent.owner(), fact.currency(), nowMs);
        post(
                new Entry(
                                EntryKind.PAYOUT_RETURNED,
                                parent.owner(),
                                fact.currency(),
                                Split.whole(amount),
                                "",
                                parent.part(),
                                fact.id())
                        .at(gatewayOf(parent)),
                nowMs);
        shard.finance().risk().reserves().catchUp(parent.owner(), fact.currency(), nowMs);
        return fact.amount() - amount;
    }
}

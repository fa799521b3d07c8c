package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.function.Predicate;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.ledger.Entry;
import pay.tessaly.money.ledger.EntryKind;
import pay.tessaly.money.ledger.Split;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/** A checkout shard's records. Its late facts are chargebacks. */
public record CheckoutBooks(Orchestrator shard) implements Books {
    /** Held checkouts move no money, but looking through many would stall the shard. */
    private static final int MAX_CHECKOUTS_LOOKED_AT = 5000;

    @Override
    public void post(Entry entry, long nowMs) {
        shard.post(entry);
    }

    @Override
    public boolean owes(Predicate<Entry> which) {
        return shard.outbox().holds(which);
    }

    @Override
    public boolean isOpen(String sagaKey) {
        return shard.isOpen(sagaKey);
    }

    @Override
    public boolean isBusy() {
        return shard.outbox().size() > 0
                || shard.openCheckoutCount() > MAX_CHECKOUTS_LOOKED_AT
                || Books.hasOpenCall(shard);
    }

    @Override
    public Fit fit(Movement fact, OperationRef parent) {
        if (fact.type() != Movement.Type.CHARGEBACK
                || parent.kind() != OperationRef.Kind.CAPTURE
                || !(shard.find(parent.owner()) instanceof Checkout checkout)) {
            return Fit.NEVER;
        }
        if (!checkout.isFinal()) {
            return Fit.LATER;
        }
        int leg = checkout.order().legOf(parent.part());
        if (leg < 0
                || !checkout.steps().capture(leg).hasSucceeded()
                || !checkout.steps().capture(leg).operation().equals(fact.parent())
                || !checkout.order().currency().equals(fact.currency())) {
            return Fit.NEVER;
        }
        // A refund that is under way may yet be declined, and then nothing was given back twice.
        boolean undecided = fact.amount() > left(checkout, leg).amount()
                && shard.openRefunds().stream()
                        .anyMatch(refund -> refund.seller().equals(parent.part())
                                && Saga.ownerOf(refund.key()).equals(parent.owner()));
        return undecided ? Fit.LATER : Fit.NOW;
    }

    /** The seller bears what wasn't refunded yet, and that much can't be refunded any more. */
    @Override
    public long book(Movement fact, OperationRef parent, long nowMs) {
        Checkout checkout = (Checkout) requireNonNull(shard.find(parent.owner()));
        Split left = left(checkout, checkout.order().legOf(parent.part()));
        long covered = Math.min(fact.amount(), left.amount());
        if (covered > 0) {
            shard.refundable().take(parent.owner(), parent.part(), left.share(covered));
            shard.post(new Entry(
                    EntryKind.CHARGEBACK,
                    parent.part(),
                    fact.currency(),
                    Split.whole(covered),
                    parent.owner(),
                    "",
                    fact.id()));
        }
        return fact.amount() - covered;
    }

    private Split left(Checkout checkout, int leg) {
        return checkout.phase() == Checkout.Phase.COMPLETED
                ? shard.refundable()
                        .left(checkout.key(), checkout.order().legs().get(leg))
                : Split.whole(0);
    }
}

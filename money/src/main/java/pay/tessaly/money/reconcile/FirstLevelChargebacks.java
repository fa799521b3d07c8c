package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Allocation;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Clawbacks;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/** How a shard books chargebacks until it is upgraded from release 0.2, and how it then hands them to {@link Clawbacks}. */
record FirstLevelChargebacks(Orchestrator shard) {
    /** A fact's record was followed by its index entry, and then by its break if it had one. */
    private static final int RECORDS_PER_FACT = 3;

    Books.Fit fit(Movement fact, OperationRef parent) {
        if (fact.type() != Movement.Type.CHARGEBACK
                || parent.kind() != OperationRef.Kind.CAPTURE
                || !(shard.find(parent.owner()) instanceof Checkout checkout)) {
            return Books.Fit.NEVER;
        }
        if (!checkout.isFinal()) {
            return Books.Fit.LATER;
        }
        int leg = checkout.order().legOf(parent.part());
        if (leg < 0
                || !checkout.steps().capture(leg).hasSucceeded()
                || !checkout.steps().capture(leg).operation().equals(fact.parent())
                || !checkout.order().currency().equals(fact.currency())) {
            return Books.Fit.NEVER;
        }
        boolean undecided =
                fact.amount() > left(checkout, checkout.order().legs().get(leg))
                        && shard.openRefunds().stream()
                                .anyMatch(refund -> refund.seller().equals(parent.part())
                                        && Saga.ownerOf(refund.key()).equals(parent.owner()));
        return undecided ? Books.Fit.LATER : Books.Fit.NOW;
    }

    /** Returns the part that is no seller's to bear. */
    long book(Movement fact, OperationRef parent) {
        Checkout checkout = (Checkout) requireNonNull(shard.find(parent.owner()));
        Order.Leg leg = checkout.order().legs().get(checkout.order().legOf(parent.part()));
        long covered = Math.min(fact.amount(), left(checkout, leg));
        if (covered > 0) {
            shard.refundable().take(parent.owner(), leg, covered, Allocation.USUAL, FeatureLevel.V0_2);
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

    private long left(Checkout checkout, Order.Leg leg) {
        return checkout.phase() == Checkout.Phase.COMPLETED ? shard.refundable().left(checkout.key(), leg) : 0;
    }

    /** @param position that of a chargeback's record */
    void handOver(ShardHistory history, long position) {
        List<ShardHistory.Item> records = new ArrayList<>();
        for (long at = position;
                at < history.end() && records.size() < RECORDS_PER_FACT;
                at = records.getLast().next()) {
            records.add(history.read(at));
        }
        Booked booked = LateFact.read(history.read(position).value()).booked();
        Movement fact = booked.movement();
        Break found = records.getLast().kind() == Stored.BREAK
                ? Break.read(records.getLast().value())
                : null;
        // Release 0.3 also took another chargeback's break, if that was the next to be resolved.
        if (found != null
                && (found.difference().cause() != Difference.Cause.OVER_REFUNDED
                        || (shard.level().atLeast(FeatureLevel.V0_4)
                                && !found.difference().either().id().equals(fact.id())))) {
            found = null;
        }
        shard.clawbacks()
                .adopt(
                        new Clawbacks.Fact(
                                Clawbacks.Kind.CHARGEBACK,
                                booked.checkout(),
                                booked.seller(),
                                fact.parent(),
                                fact.id(),
                                fact.amount(),
                                ""),
                        found == null ? 0 : found.difference().either().amount(),
                        found == null ? 0 : found.number());
    }
}

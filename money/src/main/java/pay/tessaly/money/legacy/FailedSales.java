package pay.tessaly.money.legacy;

import java.util.function.Predicate;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.checkout.Refundable;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.Reconciliation;

/** Finds the legs whose capture failed after a chargeback, and that release 0.3 left on their seller. */
public final class FailedSales {
    private static final int FACTS_PER_STEP = 50;

    private final Reconciliation state;
    private final Refundable legs;
    private int factsRead;

    public FailedSales(ShardHistory history, Reconciliation state) {
        this.state = state;
        legs = new Refundable(history);
    }

    /** @param mend returns whether it has taken the correction. If not, the next step offers it again */
    public void step(Predicate<Correction> mend) {
        for (LateFact each : state.lateFacts(factsRead, FACTS_PER_STEP)) {
            Booked fact = each.booked();
            if (fact.type() == Movement.Type.CAPTURE_FAILURE
                    && legs.chargesFailedSale(fact.checkout(), fact.seller())
                    && !mend.test(Correction.review(fact.checkout(), fact.seller()))) {
                return;
            }
            factsRead++;
        }
    }
}

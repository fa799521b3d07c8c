package pay.tessaly.backoffice.reconcile;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.engine.gateway.Gateway;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;

/**
 * What the failures that a shard has booked add to each gateway's balance. A feed needn't have their rows, so its sum leaves
 * them out. The leader adds them up from its list of late facts.
 */
final class FailureTotals {
    private static final int FACTS_PER_TURN = 200;

    private final Reconciliation state;
    private final List<Sums> byGateway;
    private int counted;

    FailureTotals(Reconciliation state, int gateways) {
        this.state = state;
        byGateway = Stream.generate(Sums::new).limit(gateways).toList();
    }

    /** Returns whether more are left. */
    boolean work() {
        List<LateFact> facts = state.lateFacts(counted, FACTS_PER_TURN);
        counted += facts.size();
        for (LateFact fact : facts) {
            Booked booked = fact.booked();
            if (booked.movement().type().isFailure()) {
                byGateway
                        .get(Gateway.placeOf(booked.owner(), byGateway.size()))
                        .add(booked.movement().currency(), booked.movement().net());
            }
        }
        return facts.size() == FACTS_PER_TURN;
    }

    List<Sums> byGateway() {
        return byGateway;
    }
}

package pay.tessaly.backoffice.reconcile;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.engine.gateway.Gateway;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;

/**
 * What the failures that a shard has booked add to each gateway's balance. A feed needn't have their rows, so its sum leaves
 * them out. The leader adds them up from its list of late facts, and from the breaks that failures' rows have opened.
 * Where both have a failure, the row counts.
 */
final class FailureTotals {
    private static final int FACTS_PER_TURN = 200;

    private final Reconciliation state;
    private final List<Sums> byGateway;
    private int counted;
    private int countedBreaks;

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
            if (booked.movement().type().isFailure()
                    && state.breaks().openedAheadOf(booked.movement(), booked.owner()) == 0) {
                sumsOf(booked.owner())
                        .add(booked.movement().currency(), booked.movement().net());
            }
        }
        int lastBreak = Math.min(state.breaks().count(), countedBreaks + FACTS_PER_TURN);
        while (countedBreaks < lastBreak) {
            Break found = state.breaks().findOpenedHere(++countedBreaks);
            if (found != null && found.difference().isOfFailuresRow()) {
                MatchKeys.gatewayOf(found.difference(), byGateway.size()).stream()
                        .filter(gateway -> gateway < byGateway.size())
                        .forEach(gateway -> count(found, byGateway.get(gateway)));
            }
        }
        return facts.size() == FACTS_PER_TURN || countedBreaks < state.breaks().count();
    }

    private void count(Break found, Sums sums) {
        Difference difference = found.difference();
        sums.add(difference.either().currency(), difference.either().net());
        Movement booked = difference.inLedger();
        if (booked != null && state.breaks().openedAheadOf(booked, difference.owner()) != found.number()) {
            sums.add(booked.currency(), -booked.net());
        }
    }

    private Sums sumsOf(String owner) {
        return byGateway.get(Gateway.placeOf(owner, byGateway.size()));
    }

    Sums of(int gateway) {
        return byGateway.get(gateway);
    }
}

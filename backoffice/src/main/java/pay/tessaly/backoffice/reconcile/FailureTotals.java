package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private final int founded;
    private final Map<Integer, Sums> byGateway = new HashMap<>();

    /** The counted breaks whose rows name no checkout or seller. */
    private final List<Break> ownerless = new ArrayList<>();

    private int withdrawals;
    private int counted;
    private int countedBreaks;

    FailureTotals(Reconciliation state, int founded) {
        this.state = state;
        this.founded = founded;
    }

    /** Returns whether more are left. */
    boolean work() {
        if (withdrawals != state.breaks().withdrawals()) {
            withdrawals = state.breaks().withdrawals();
            ownerless.removeIf(this::dropIfWithdrawn);
        }
        List<LateFact> facts = state.lateFacts(counted, FACTS_PER_TURN);
        counted += facts.size();
        for (LateFact fact : facts) {
            Booked booked = fact.booked();
            if (booked.movement().type().isFailure()
                    && state.breaks().openedAheadOf(booked.movement(), booked.owner(), booked.gateway()) == 0) {
                of(booked.place(founded))
                        .add(booked.movement().currency(), booked.movement().net());
            }
        }
        int lastBreak = Math.min(state.breaks().count(), countedBreaks + FACTS_PER_TURN);
        while (countedBreaks < lastBreak) {
            Break found = state.breaks().find(++countedBreaks);
            if (found != null && found.difference().isOfFailuresRow() && countsHere(found)) {
                sumsOf(found).ifPresent(sums -> count(found, sums));
                if (found.difference().owner().isEmpty()) {
                    ownerless.add(found);
                }
            }
        }
        return facts.size() == FACTS_PER_TURN || countedBreaks < state.breaks().count();
    }

    /** After a split both shards have a break. Only its owner learns of a withdrawal. */
    private boolean countsHere(Break found) {
        return found.difference().owner().isEmpty()
                ? state.books().ownership().owns(found.subject())
                : state.breaks().isOpenedHere(found);
    }

    /** Returns whether the shard that has booked its failure counts it by now. */
    private boolean dropIfWithdrawn(Break counted) {
        if (requireNonNull(state.breaks().find(counted.number())).difference().isOfFailuresRow()) {
            return false;
        }
        Movement row = counted.difference().either();
        sumsOf(counted).ifPresent(sums -> sums.add(row.currency(), -row.net()));
        return true;
    }

    private Optional<Sums> sumsOf(Break found) {
        return found.difference().place(founded).stream().mapToObj(this::of).findFirst();
    }

    private void count(Break found, Sums sums) {
        Difference difference = found.difference();
        sums.add(difference.either().currency(), difference.either().net());
        Movement booked = difference.inLedger();
        if (booked != null
                && state.breaks().openedAheadOf(booked, difference.owner(), difference.gateway()) != found.number()) {
            sums.add(booked.currency(), -booked.net());
        }
    }

    Sums of(int gateway) {
        return byGateway.computeIfAbsent(gateway, _ -> new Sums());
    }
}

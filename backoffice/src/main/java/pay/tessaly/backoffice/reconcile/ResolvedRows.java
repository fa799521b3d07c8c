package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;

/**
 * What unknown rows add to each gateway's balance, once an operator has said which way their money went. Those that were
 * resolved before V0_4 may be failures that are booked too, so they are paired first.
 */
final class ResolvedRows {
    private static final int BREAKS_PER_TURN = 200;
    private static final int PAIRINGS_AT_ONCE = 50;

    private record Resolved(int number, String subject, int gateway, String currency, long net) {}

    private final Reconciliation state;
    private final int gateways;

    /** The breaks that haven't been looked at. Once an unknown row's is resolved, only a withdrawal changes it. */
    private final BitSet unseen = new BitSet();

    private final BitSet unpaired = new BitSet();
    private final BitSet proposed = new BitSet();
    private final List<Resolved> resolved = new ArrayList<>();
    private int lastBreak;
    private int withdrawals;

    ResolvedRows(Reconciliation state, int gateways) {
        this.state = state;
        this.gateways = gateways;
    }

    /** Returns whether more are left. */
    boolean work() {
        if (withdrawals != state.breaks().withdrawals()) {
            withdrawals = state.breaks().withdrawals();
            resolved.forEach(row -> unseen.set(row.number));
            resolved.clear();
        }
        unseen.set(lastBreak + 1, state.breaks().count() + 1);
        lastBreak = state.breaks().count();
        BitSet closed = (BitSet) unseen.clone();
        state.breaks().removeOpenFrom(closed);
        closed.stream().limit(BREAKS_PER_TURN).forEach(number -> {
            unseen.clear(number);
            Break found = state.breaks().find(number);
            if (found != null && found.difference().cause() == Difference.Cause.UNKNOWN_ROW) {
                count(found);
                unpaired.set(number, state.isUnpaired(found));
            }
        });
        return closed.cardinality() > BREAKS_PER_TURN;
    }

    /** Whether a row may still count beside its failure. */
    boolean isPairing() {
        return !unpaired.isEmpty() && state.books().level().atLeast(FeatureLevel.V0_4);
    }

    void pair(Consumer<ReconcileCommand> propose) {
        if (!isPairing() || state.books().ownership().isFilling()) {
            return;
        }
        for (int number : unpaired.stream().limit(PAIRINGS_AT_ONCE).toArray()) {
            Break found = requireNonNull(state.breaks().find(number));
            if (!state.isUnpaired(found) || !state.books().ownership().owns(found.subject())) {
                unpaired.clear(number);
            } else if (!proposed.get(number)) {
                proposed.set(number);
                propose.accept(new ReconcileCommand.PairResolved(number));
            }
        }
    }

    private void count(Break found) {
        Difference row = found.difference();
        row.place(gateways)
                .ifPresent(gateway -> row.amounts()
                        .forEach((currency, net) ->
                                resolved.add(new Resolved(found.number(), found.subject(), gateway, currency, net))));
    }

    /** After a split both shards have a break, and its owner counts it. */
    Sums of(int gateway) {
        Sums sums = new Sums();
        resolved.stream()
                .filter(row ->
                        row.gateway == gateway && state.books().ownership().owns(row.subject))
                .forEach(row -> sums.add(row.currency, row.net));
        return sums;
    }
}

package pay.tessaly.backoffice.reconcile;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;

/**
 * Counts the rows whose commands a leader has proposed and not yet applied, so that a flood of them can't crowd payments out of the log.
 * Any of reconciliation's commands that is applied counts as the oldest of these. The others are few, or were admitted as writes.
 */
final class Proposals {
    private static final int MAX_ROWS = 1000;

    private final Reconciliation state;
    private final Consumer<ReconcileCommand> leader;
    private final ArrayDeque<Integer> rowsOfEach = new ArrayDeque<>();
    private int rows;
    private long applied;

    Proposals(Reconciliation state, Consumer<ReconcileCommand> leader) {
        this.state = state;
        this.leader = leader;
    }

    void propose(ReconcileCommand command, int rowsInIt) {
        leader.accept(command);
        forgetApplied();
        rowsOfEach.add(rowsInIt);
        rows += rowsInIt;
    }

    boolean hasRoom() {
        forgetApplied();
        return rows < MAX_ROWS;
    }

    private void forgetApplied() {
        for (; applied < state.commandsApplied() && !rowsOfEach.isEmpty(); applied++) {
            rows -= rowsOfEach.remove();
        }
        applied = state.commandsApplied();
    }
}

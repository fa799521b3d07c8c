package pay.tessaly.backoffice.legacy;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.legacy.ConversionCheck;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.CheckoutBooks;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.OperationRef;

/**
 * Mends what earlier releases booked wrongly on a checkout shard, once it has reached V0_4: the chargebacks that came from
 * release 0.2, and the won disputes that became breaks for lack of their chargeback. Each step can be repeated, so a new
 * leader starts again.
 */
public final class Mending {
    private static final int RECORDS_PER_TURN = 400;
    private static final int COMMANDS_PER_TURN = 10;

    private final ShardHistory history;
    private final Reconciliation state;
    private final References references;
    private final Consumer<ReconcileCommand> propose;

    private @Nullable PartedBreaks parted;
    private @Nullable ConversionCheck check;
    private @Nullable Queue<Correction> corrections;
    /** The legs that get a chargeback which the upgrade had dropped, each as its checkout and seller. */
    private final Set<List<String>> chargedAgain = new HashSet<>();

    private int lastBreak;
    private boolean proposedAll;

    public Mending(
            ShardHistory history, Reconciliation state, References references, Consumer<ReconcileCommand> propose) {
        this.history = history;
        this.state = state;
        this.references = references;
        this.propose = propose;
    }

    /** Does a millisecond or two of work. Returns whether more is ready. A child may have evicted records while it was filling. */
    public boolean work() {
        try {
            return step();
        } catch (Evicted _) {
            return false;
        }
    }

    private boolean step() {
        if (proposedAll
                || !state.needsMending()
                || !(state.books() instanceof CheckoutBooks books)
                || books.ownership().isFilling()) {
            return false;
        }
        if (parted == null) {
            parted = new PartedBreaks(history, books.shard());
        }
        if (!parted.read(RECORDS_PER_TURN, resolved -> propose.accept(new ReconcileCommand.PostAgain(resolved)))) {
            return true;
        }
        if (check == null) {
            check = new ConversionCheck(history, books.shard());
        }
        if (corrections == null) {
            corrections = check.read(RECORDS_PER_TURN) ? new ArrayDeque<>(check.corrections()) : null;
        } else if (!corrections.isEmpty()) {
            Correction correction = corrections.element();
            if (correction.chargedBack() > 0) {
                chargedAgain.add(List.of(correction.checkout(), correction.seller()));
            }
            propose.accept(new ReconcileCommand.Correct(correction));
            corrections.remove();
        } else {
            List<Break> next = state.breaks().list(lastBreak, chargedAgain.isEmpty(), COMMANDS_PER_TURN);
            next.forEach(this::offerAgain);
            if (next.isEmpty()) {
                propose.accept(new ReconcileCommand.Mended());
                proposedAll = true;
            }
        }
        return !proposedAll;
    }

    /**
     * The break closes when the fact's record is matched, which takes back its resolution too. So a resolved one is left alone,
     * unless its leg's correction has brought a chargeback that would otherwise stand.
     */
    private void offerAgain(Break found) {
        Movement row = found.difference().either();
        OperationRef capture = references.parse(found.difference().reference());
        if (row.type() == Movement.Type.CHARGEBACK_REVERSAL
                && capture != null
                && (found.isOpen() || chargedAgain.contains(List.of(capture.owner(), capture.part())))) {
            propose.accept(new ReconcileCommand.TakeBack(row, capture));
        }
        lastBreak = found.number();
    }
}

package pay.tessaly.money.reconcile;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.saga.Saga;

/**
 * Finds the break of a payout that the gateway paid and the shard doesn't know, as after a restore. It is derived from
 * the breaks, each read once and only when a payout would fail, so every replica gives the same answer.
 */
final class ForgottenPayouts {
    private static final int BREAKS_PER_PAGE = 1000;

    private final Breaks breaks;
    private final Map<String, String> breakByPayout = new HashMap<>();
    private int readUpTo;

    ForgottenPayouts(Breaks breaks) {
        this.breaks = breaks;
    }

    /** The break's id. However it was resolved, the money has left. */
    @Nullable
    String breakOf(String payoutKey) {
        for (int before = -1; before < readUpTo; ) {
            before = readUpTo;
            breaks.list(readUpTo, false, BREAKS_PER_PAGE).forEach(this::note);
        }
        return breakByPayout.get(payoutKey);
    }

    private void note(Break found) {
        readUpTo = found.number();
        Difference difference = found.difference();
        if (difference.cause() == Difference.Cause.MISSING_IN_LEDGER
                && difference.either().type() == Movement.Type.PAYOUT
                && !difference.seller().isEmpty()) {
            // It has a seller only if the reference is this cluster's, which ends with the id and the attempt.
            String[] parts = difference.reference().split(":", -1);
            breakByPayout.putIfAbsent(Saga.key(difference.seller(), parts[parts.length - 2]), found.id());
        }
    }
}

package pay.tessaly.money.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/**
 * The payouts that the gateway paid and the shard doesn't know, as after a restore. It is derived from the breaks, each
 * read once and only when a payout needs it, so every replica gives the same answer.
 */
final class ForgottenPayouts implements Ledger.Forgotten {
    private static final int BREAKS_PER_PAGE = 1000;

    private final Reconciliation reconciliation;
    private final Map<String, Break> breakByPayout = new HashMap<>();
    private final Map<String, List<Movement>> returnsByPayout = new HashMap<>();
    private int readUpTo;

    ForgottenPayouts(Reconciliation reconciliation) {
        this.reconciliation = reconciliation;
    }

    @Override
    public @Nullable String breakOf(String payoutKey) {
        Break found = find(payoutKey);
        return found == null ? null : found.id();
    }

    /** Its returns and failure are booked in the same step, so it never reads as paid. The breaks close when these records are matched. */
    @Override
    public @Nullable Reply adopt(LedgerCommand.PayOut asked, long nowMs, Effects effects) {
        String key = Saga.key(asked.seller(), asked.id());
        Break found = find(key);
        if (found == null) {
            return null;
        }
        Movement row = found.difference().either();
        if (row.amount() != asked.amount() || !row.currency().equals(asked.currency())) {
            return Verdict.ID_REUSED;
        }
        Ledger ledger = ((PayoutBooks) reconciliation.books()).shard();
        ledger.lostPayouts().bookPaid(asked.at(found.difference().gateway()), row.id(), nowMs, effects);
        for (Movement returned : returnsByPayout.getOrDefault(key, List.of())) {
            reconciliation.apply(new ReconcileCommand.TakeBack(returned, asked.firstAttempt()), nowMs);
        }
        if (ledger.declines()
                .contains(OperationName.of(asked.firstAttempt(), row.id()), row.currency(), row.amount())) {
            ledger.declines().failed(asked.firstAttempt(), row.id(), row.currency(), row.amount(), nowMs);
        }
        return ledger.find(key);
    }

    private @Nullable Break find(String payoutKey) {
        for (int before = -1; before < readUpTo; ) {
            before = readUpTo;
            reconciliation.breaks().list(readUpTo, false, BREAKS_PER_PAGE).forEach(this::note);
        }
        return breakByPayout.get(payoutKey);
    }

    private void note(Break found) {
        readUpTo = found.number();
        Difference difference = found.difference();
        if (difference.cause() != Difference.Cause.MISSING_IN_LEDGER
                || difference.seller().isEmpty()) {
            return;
        }
        String key = Saga.key(difference.seller(), difference.partInReference());
        switch (difference.either().type()) {
            case PAYOUT -> breakByPayout.putIfAbsent(key, found);
            case PAYOUT_RETURN ->
                returnsByPayout.computeIfAbsent(key, _ -> new ArrayList<>()).add(difference.either());
            default -> {}
        }
    }
}

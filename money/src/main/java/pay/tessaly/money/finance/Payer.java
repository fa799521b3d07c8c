package pay.tessaly.money.finance;

import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Effects;

/** Starts a run's payouts. */
@FunctionalInterface
public interface Payer {
    /** The id must be unused. */
    Payout start(String seller, String id, String currency, Draw draw, long nowMs, Effects effects);
}

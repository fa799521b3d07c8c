package pay.tessaly.money.finance;

import java.util.List;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Effects;

/** The shard's payouts, as finance needs them. */
public interface Payer {
    /** The id must be unused. */
    Payout start(String seller, String id, String currency, Draw draw, long nowMs, Effects effects);

    boolean isUsed(String payoutKey);

    List<Payout> openPayouts();
}

package pay.tessaly.money.finance;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Saga;

/** The shard's payouts, as finance needs them. */
public interface Payer {
    /** The id must be unused. */
    Payout start(String seller, String id, String currency, Draw draw, long nowMs, Effects effects);

    boolean isUsed(String payoutKey);

    @Nullable
    Saga find(String payoutKey);

    List<Payout> openPayouts();
}

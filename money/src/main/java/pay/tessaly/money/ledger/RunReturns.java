package pay.tessaly.money.ledger;

import java.math.BigInteger;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.Tally;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/** How many of each run's payouts on this shard have come back, and with how much. A run's summary is fixed before most do. Since V0_7. */
public record RunReturns(ShardHistory history, Ledger ledger) {
    public Tally of(String run) {
        ShardHistory.Item item = history.find(key(run));
        return item == null ? Tally.ZERO : Tally.read(item.value());
    }

    /** @param isFirst false if some of this payout is counted already */
    public void add(Payout payout, long amount, boolean isFirst) {
        if (ledger.isMadeByRun(payout.key())) {
            String run = Run.ofPayout(Saga.idOf(payout.key()));
            Tally sum = of(run).plus(new Tally(isFirst ? 1 : 0, BigInteger.valueOf(amount)));
            history.append(Stored.LATE_FACT_INDEX, key(run), sum);
        }
    }

    private static String key(String run) {
        return "!run-returns:" + run;
    }
}

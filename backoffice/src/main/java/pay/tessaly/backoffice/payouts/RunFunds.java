package pay.tessaly.backoffice.payouts;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.finance.Sweeps;
import pay.tessaly.money.journal.Holdings;

/** What a run's steps know of the other ledger shards: their holdings, and whether it is this shard's {@link Sweeps.Turn}. */
final class RunFunds {
    /** After a pause as long as this, a run waits for a new reading. */
    private static final long MAX_AGE_MS = 1000;

    record Reading(Holdings elsewhere, boolean isOnTurn) {
        static final Reading NEEDLESS = new Reading(Holdings.NONE, true);
    }

    private final Reactor reactor;
    private final int shard;
    private @Nullable Reading latest;
    private long dueMs = Long.MIN_VALUE;

    RunFunds(Reactor reactor, int shard) {
        this.reactor = reactor;
        this.shard = shard;
    }

    /** Null if there is no recent one. It also starts the next, if that is due. */
    @Nullable
    Reading read(Sweep sweep, boolean takesTurns, long everyMs) {
        if (reactor.loop().nowMs() < dueMs) {
            return latest;
        }
        if (reactor.loop().nowMs() - MAX_AGE_MS > dueMs) {
            latest = null;
        }
        dueMs = Long.MAX_VALUE;
        boolean[] isOnTurn = {true};
        new OtherHoldings(
                        reactor,
                        takesTurns
                                ? Subject.FUNDS_FOR_RUN.of(sweep.currency(), sweep.run())
                                : Subject.GATEWAY_FUNDS.of(sweep.currency()),
                        (other, in) -> isOnTurn[0] &= !takesTurns || givesWay(other, in.choice(Sweeps.Turn.ALL)),
                        sum -> {
                            latest = sum == null ? null : new Reading(sum, isOnTurn[0]);
                            dueMs = reactor.loop().nowMs() + everyMs;
                        })
                .readBeside(shard);
        return latest;
    }

    private boolean givesWay(Shard other, Sweeps.Turn turn) {
        return turn == Sweeps.Turn.THROUGH || (turn == Sweeps.Turn.READY && other.id() > shard);
    }
}

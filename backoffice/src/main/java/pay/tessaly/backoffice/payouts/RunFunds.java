package pay.tessaly.backoffice.payouts;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.finance.Sweeps;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Split;

/** What a run's steps know of the other ledger shards: their holdings, and whether it is this shard's {@link Sweeps.Turn}. A reading on turn serves one step. */
final class RunFunds {
    /** A reading that no step uses by then gives up its place in the queue. */
    private static final long USED_WITHIN_MS = 50;

    private static final long ANY_AMOUNT = 1000 * Split.MAX_AMOUNT;

    record Reading(Holdings elsewhere, boolean isOnTurn) {
        static final Reading NEEDLESS = new Reading(Holdings.NONE, true);
    }

    private final Reactor reactor;
    private final int shard;
    private @Nullable Reading latest;
    private long dueMs = Long.MIN_VALUE;
    private int readings;
    private boolean isNext;
    private Runnable leave = () -> {};

    RunFunds(Reactor reactor, int shard) {
        this.reactor = reactor;
        this.shard = shard;
    }

    /** Null if there is no recent one. It also starts the next, if that is due. */
    @Nullable
    Reading read(Sweep sweep, boolean takesTurns, long everyMs) {

        if (reactor.loop().nowMs() < dueMs || (latest != null && latest.isOnTurn)) {
            return latest;
        }
        dueMs = Long.MAX_VALUE;
        boolean queues = !takesTurns || (isNext && sweep.hasAccountsLeft());
        var ticket = new FundsTicket(reactor, shard, sweep.currency(), ANY_AMOUNT);
        leave = () -> ticket.leaveWhen(() -> true);
        Consumer<@Nullable Holdings> take = sum -> {
            latest = sum == null || !ticket.hasKeptPlace() ? null : new Reading(sum, queues && isNext);
            boolean isOnTurn = latest != null && latest.isOnTurn;
            dueMs = reactor.loop().nowMs() + (isOnTurn && takesTurns ? 0 : everyMs);
            if (isOnTurn) {
                int number = ++readings;
                reactor.loop().schedule(USED_WITHIN_MS, () -> {
                    if (number == readings) {
                        endStep();
                    }
                });
            } else if (queues) {
                leave.run();
            }
        };
        isNext = true;
        var others = new OtherHoldings(
                reactor,
                takesTurns
                        ? Subject.FUNDS_FOR_RUN.of(sweep.currency(), sweep.run())
                        : Subject.GATEWAY_FUNDS.of(sweep.currency()),
                (other, in) -> isNext &= !takesTurns || givesWay(other, in.choice(Sweeps.Turn.ALL)),
                take);
        if (queues) {
            ticket.awaitFront(() -> others.readBeside(shard), () -> take.accept(null));
        } else {
            others.readBeside(shard);
        }
        return latest;
    }

    /** Must follow each use of a reading. A read of this shard is answered once what was proposed before it has been applied. */
    void endStep() {
        if (latest != null && latest.isOnTurn) {
            latest = null;
            Runnable then = leave;
            reactor.router().read(shard, new Query.OfFinance(Subject.NOTICES.of("")), 0, _ -> then.run());
        }
    }

    private boolean givesWay(Shard other, Sweeps.Turn turn) {
        return turn == Sweeps.Turn.THROUGH || (turn == Sweeps.Turn.READY && other.id() > shard);
    }
}

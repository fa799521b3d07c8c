package pay.tessaly.backoffice.payouts;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.finance.Sweeps;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Split;

/** What a run's steps know of the other ledger shards: their holdings, and whether it is this shard's {@link Sweeps.Turn}. A reading is made at the front of the queue, and serves the steps that follow it closely. */
final class RunFunds {
    /** A reading that no step uses by then gives up its place in the queue. */
    private static final long USED_WITHIN_MS = 50;

    /** The same for the shard whose turn it is. A step is small, so with a reading for each, distant nodes would set a run's pace. */
    private static final long TURN_USED_WITHIN_MS = 300;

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
    private @Nullable FundsTicket place;

    RunFunds(Reactor reactor, int shard) {
        this.reactor = reactor;
        this.shard = shard;
    }

    /** Null if there is no recent one. It also starts the next, if that is due. */
    @Nullable
    Reading read(Sweep sweep, boolean hasReadyParts, boolean takesTurns, long everyMs) {

        if (place != null && !place.hasKeptPlace()) {
            giveUp();
        }
        if (reactor.loop().nowMs() < dueMs || latest != null) {
            return latest;
        }
        dueMs = Long.MAX_VALUE;
        boolean queues = !takesTurns || hasReadyParts || (isNext && sweep.hasAccountsLeft());
        var ticket = new FundsTicket(reactor, shard, sweep.currency(), ANY_AMOUNT);
        place = ticket;
        Consumer<@Nullable Holdings> take = sum -> {
            latest = sum != null && queues && ticket.hasKeptPlace() && (isNext || hasReadyParts)
                    ? new Reading(sum, isNext)
                    : null;
            boolean isOnTurn = latest != null && isNext && sweep.hasAccountsLeft();
            dueMs = reactor.loop().nowMs() + (isOnTurn && takesTurns ? 0 : everyMs);
            if (latest != null) {
                int number = ++readings;
                reactor.loop().schedule(isOnTurn && takesTurns ? TURN_USED_WITHIN_MS : USED_WITHIN_MS, () -> {
                    if (number == readings) {
                        giveUp();
                    }
                });
            } else if (queues) {
                ticket.leaveWhen(() -> true);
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

    /** Gives the reading up, and its place in the queue. */
    void giveUp() {
        if (place != null && latest != null) {
            latest = null;
            place.leaveWhen(() -> true);
        }
    }

    private boolean givesWay(Shard other, Sweeps.Turn turn) {
        return turn == Sweeps.Turn.THROUGH || (turn == Sweeps.Turn.READY && other.id() > shard);
    }
}

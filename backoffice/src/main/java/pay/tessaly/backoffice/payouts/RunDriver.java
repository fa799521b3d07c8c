package pay.tessaly.backoffice.payouts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Reply;

/**
 * What a ledger shard's leader does for payout runs: it paces the shard's sweeps and, on the home shard, delivers
 * notices, starts scheduled runs and closes finished ones. All of it follows from the shard's state, so a new leader
 * just carries on.
 */
public final class RunDriver {
    private static final long STEP_MS = 20;

    /** A step is applied in one go, and must not hold the reactor up. */
    private static final int MAX_STEP_PAYOUTS = 200;

    /** These two are for the whole cluster. */
    private static final int MAX_PAYOUTS_PER_S = 25_000;

    private static final int MAX_PENDING_PAYOUTS = 24_000;

    /** Asking whether a run is over takes a read of each ledger shard, so with many of them it is asked less often. */
    private static final long POLL_MS_PER_SHARD = 10;

    private final Reactor reactor;
    private final Leader leader;
    private final Finance finance;
    private final IntUnaryOperator takeSpare;
    private long deliveredUpTo;
    private int runsPolled;
    private long pollDueMs = Long.MIN_VALUE;
    private boolean stepping;
    private boolean asking;
    private boolean ended;

    /** @param takeSpare says how many of the payouts that a step wants may start now */
    public RunDriver(Reactor reactor, Leader leader, Finance finance, IntUnaryOperator takeSpare) {
        this.reactor = reactor;
        this.leader = leader;
        this.finance = finance;
        this.takeSpare = takeSpare;
    }

    public void tick() {
        if (!stepping) {
            step();
        }
        if (asking || !leader.holdsLease()) {
            return;
        }
        if (finance.schedules().anyDue(reactor.loop().wallMs())) {
            propose(new FinanceCommand.StartDueRuns());
        }
        FinanceCommand notice = finance.notices().next();
        long number = finance.notices().nextNumber();
        if (notice != null && number > deliveredUpTo) {
            deliver(notice, number);
        } else if (!finance.runs().open().isEmpty() && reactor.loop().nowMs() >= pollDueMs) {
            pollDueMs = reactor.loop().nowMs() + POLL_MS_PER_SHARD * shards().size();
            List<Run> open = List.copyOf(finance.runs().open());
            finishIfOver(open.get(Math.floorMod(runsPolled++, open.size())));
        }
    }

    private void step() {
        Sweep sweep = finance.sweeps().open().stream()
                .filter(Sweep::hasAccountsLeft)
                .findFirst()
                .orElse(null);
        stepping = !ended && sweep != null && !finance.holds().stopAll();
        if (sweep == null || !stepping) {
            return;
        }
        reactor.loop().schedule(STEP_MS, this::step);
        int shards = shards().size();
        int pending =
                finance.sweeps().open().stream().mapToInt(Sweep::pendingPayouts).sum();
        long payouts = Math.min(
                MAX_PENDING_PAYOUTS / shards - pending,
                Math.clamp(MAX_PAYOUTS_PER_S * STEP_MS / 1000 / shards, 1, MAX_STEP_PAYOUTS));
        int granted = leader.holdsLease() ? takeSpare.applyAsInt((int) payouts) : 0;
        if (granted > 0) {
            propose(sweep.advance(granted));
        }
    }

    private void deliver(FinanceCommand notice, long number) {
        askAll((shard, reply) -> reactor.router().write(shard.id(), new LedgerCommand.OfFinance(notice), reply), _ -> {
            deliveredUpTo = number;
            propose(new FinanceCommand.Delivered(number));
        });
    }

    private void finishIfOver(Run run) {
        Query query = new Query.OfFinance(Subject.SWEEP.of(run.id()));
        askAll((shard, reply) -> reactor.router().read(shard.id(), query, 0, reply), answers -> {
            Progress sum = Progress.sum(answers.stream().map(Progress::read).toList());
            if (sum.isOver()) {
                propose(new FinanceCommand.FinishRun(run.id(), sum));
            }
        });
    }

    /** Goes on only if every ledger shard answers. If not, a later tick asks again. */
    private void askAll(BiConsumer<Shard, Consumer<Answer>> call, Consumer<List<Decoder>> then) {
        asking = true;
        List<Shard> shards = shards();
        List<Decoder> bodies = new ArrayList<>();
        int[] unanswered = {shards.size()};
        shards.forEach(shard -> call.accept(shard, answer -> {
            if (answer instanceof Answer.Ok ok) {
                bodies.add(Reply.valueOf(ok.body()));
            }
            asking = --unanswered[0] > 0;
            if (bodies.size() == shards.size() && !ended) {
                then.accept(bodies);
            }
        }));
    }

    private void propose(FinanceCommand command) {
        leader.propose(new LedgerCommand.OfFinance(command));
    }

    private List<Shard> shards() {
        return reactor.view().placement().shards(ShardKinds.LEDGER);
    }

    public void end() {
        ended = true;
    }
}

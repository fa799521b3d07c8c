package pay.tessaly.backoffice.payouts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntBiFunction;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.GatewayNumber;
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

    /** After a pause as long as this, a run waits for a new reading of the gateways' funds. */
    private static final long MAX_READING_AGE_MS = 1000;

    private final Reactor reactor;
    private final Leader leader;
    private final int shard;
    private final Finance finance;
    private final ToIntBiFunction<GatewayNumber, Integer> takeSpare;
    private final NoticeCourier courier;
    private int runsPolled;
    private long pollDueMs = Long.MIN_VALUE;

    /** The other shards' holdings, as they were last read for this run. */
    private Holdings elsewhere = Holdings.NONE;

    private String elsewhereFor = "";
    private long elsewhereDueMs = Long.MIN_VALUE;
    private boolean stepping;
    private boolean asking;
    private boolean ended;

    /** @param takeSpare says how many of the payouts that a step wants may start now */
    public RunDriver(
            Reactor reactor,
            Leader leader,
            int shard,
            Finance finance,
            ToIntBiFunction<GatewayNumber, Integer> takeSpare) {
        this.reactor = reactor;
        this.leader = leader;
        this.shard = shard;
        this.finance = finance;
        this.takeSpare = takeSpare;
        courier = new NoticeCourier(reactor, leader.gate(), finance.notices(), this::propose);
    }

    public void tick() {
        if (!stepping) {
            step();
        }
        if (!leader.holdsLease()) {
            return;
        }
        courier.deliver();
        if (choosesGateways() && !finance.gatewayFunds().hasCountedAll()) {
            propose(new FinanceCommand.CountGatewayFunds(
                    GatewaySettings.count(reactor.view().newest().settings())));
        }
        if (asking) {
            return;
        }
        // Until a restored cluster is promoted, a schedule that was stopped after the backup is still being stopped
        // again.
        if (finance.schedules().anyDue(reactor.loop().wallMs())
                && RecoveryStage.of(reactor.view().placement()) != RecoveryStage.STANDBY) {
            propose(new FinanceCommand.StartDueRuns());
        }
        if (!finance.runs().open().isEmpty() && reactor.loop().nowMs() >= pollDueMs) {
            pollDueMs = reactor.loop().nowMs() + POLL_MS_PER_SHARD * shards().size();
            List<Run> open = List.copyOf(finance.runs().open());
            finishIfOver(open.get(Math.floorMod(runsPolled++, open.size())));
        }
    }

    private void step() {
        Sweep sweep = finance.sweeps().open().stream()
                .filter(each -> each.hasAccountsLeft()
                        && !GatewayRoster.of(reactor.view().newest())
                                .payers(each.gateway())
                                .isEmpty())
                .findFirst()
                .orElse(null);
        stepping = !ended && sweep != null && !finance.holds().stopAll();
        if (sweep == null || !stepping) {
            return;
        }
        reactor.loop().schedule(STEP_MS, this::step);
        if (choosesGateways() && !knowsOtherHoldings(sweep)) {
            return;
        }
        int shards = shards().size();
        int pending =
                finance.sweeps().open().stream().mapToInt(Sweep::pendingPayouts).sum();
        long payouts = Math.min(
                MAX_PENDING_PAYOUTS / shards - pending,
                Math.clamp(MAX_PAYOUTS_PER_S * STEP_MS / 1000 / shards, 1, MAX_STEP_PAYOUTS));
        int granted = leader.holdsLease() ? takeSpare.applyAsInt(sweep.gateway(), (int) payouts) : 0;
        if (granted > 0) {
            propose(sweep.advance(granted, elsewhere));
        }
    }

    private boolean choosesGateways() {
        return finance.knowsGateways() && OtherHoldings.matter(reactor.view().newest());
    }

    /** It also starts the next reading, if that is due. */
    private boolean knowsOtherHoldings(Sweep sweep) {
        if (reactor.loop().nowMs() >= elsewhereDueMs) {
            if (reactor.loop().nowMs() - MAX_READING_AGE_MS > elsewhereDueMs) {
                elsewhereFor = "";
            }
            elsewhereDueMs = Long.MAX_VALUE;
            OtherHoldings.read(reactor, shard, sweep.currency(), read -> {
                elsewhere = read;
                elsewhereFor = sweep.run();
                elsewhereDueMs = reactor.loop().nowMs() + POLL_MS_PER_SHARD * shards().size();
            });
        }
        return elsewhereFor.equals(sweep.run());
    }

    /** Unless every ledger shard answers, a later tick asks again. */
    private void finishIfOver(Run run) {
        asking = true;
        Query query = new Query.OfFinance(Subject.SWEEP.of(run.id()));
        List<Shard> shards = shards();
        List<Progress> parts = new ArrayList<>();
        int[] unanswered = {shards.size()};
        shards.forEach(each -> reactor.router().read(each.id(), query, 0, answer -> {
            if (answer instanceof Answer.Ok ok) {
                parts.add(Progress.read(Reply.valueOf(ok.body())));
            }
            asking = --unanswered[0] > 0;
            if (parts.size() == shards.size() && !ended) {
                Progress sum = Progress.sum(parts);
                if (sum.isOver()) {
                    propose(new FinanceCommand.FinishRun(run.id(), sum));
                }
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

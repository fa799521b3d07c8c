package pay.tessaly.backoffice.payouts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.connector.ProviderLine;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.leader.RunGate;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.shard.Timetable;
import pay.tessaly.money.finance.Ceiling;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.Schedule;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.GatewaySet;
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

    /** These two are shared among the shards that sweep side by side. */
    private static final int MAX_PAYOUTS_PER_S = 25_000;

    private static final int MAX_PAYOUTS_UNDER_WAY = 24_000;

    /** Asking whether a run is over takes a read of each ledger shard, so with many of them it is asked less often. */
    private static final long POLL_MS_PER_SHARD = 10;

    private static final long SURVEY_EVERY_MS = 200;

    private final Reactor reactor;
    private final Leader leader;
    private final int shard;
    private final Finance finance;
    private final RunGate gate;
    private final FundsSorter sorter;
    private final NoticeCourier courier;
    private int runsPolled;
    private long pollDueMs = Long.MIN_VALUE;

    /** By run. The first serves below V0_7, and the second from then on. */
    private final Map<String, RunFunds> funds = new HashMap<>();

    private final Map<String, RunAllowance> allowances = new HashMap<>();

    /** Null unless the node has a built-in connector. */
    private final @Nullable ProviderLine line;

    private final Map<String, AvailableFunds> available = new HashMap<>();

    /** The open runs that only wait for payouts. */
    private final Set<String> through = new TreeSet<>();

    private boolean stepping;
    private boolean asking;
    private boolean ended;

    public RunDriver(
            Reactor reactor,
            Leader leader,
            int shard,
            Finance finance,
            List<Settlements> feeds,
            RunGate gate,
            @Nullable ProviderLine line) {
        this.line = line;
        this.reactor = reactor;
        this.leader = leader;
        this.shard = shard;
        this.finance = finance;
        this.gate = gate;
        sorter = new FundsSorter(reactor, shard, finance.gatewayFunds(), feeds, this::propose);
        courier = new NoticeCourier(reactor, leader.gate(), finance.notices(), this::propose);
    }

    public void tick() {
        followRestore();
        if (!stepping) {
            step();
        }
        if (!leader.holdsLease()) {
            return;
        }
        courier.deliver();
        if (choosesGateways()) {
            sorter.tick();
        }
        if (asking) {
            return;
        }
        // Until a restored cluster is promoted, a schedule that was stopped after the backup is still being stopped
        // again.
        if (RecoveryStage.of(reactor.view().placement()) != RecoveryStage.STANDBY) {
            startDueRuns(reactor.loop().wallMs());
        }
        if (!finance.runs().open().isEmpty() && reactor.loop().nowMs() >= pollDueMs) {
            pollDueMs = reactor.loop().nowMs() + POLL_MS_PER_SHARD * shards().size();
            List<Run> open = List.copyOf(finance.runs().open());
            finishIfOver(open.get(Math.floorMod(runsPolled++, open.size())));
        }
    }

    /** The lost cluster's pending payouts are booked last of all, just before payouts are opened. */
    private void followRestore() {
        Placement placement = reactor.view().placement();
        if (RecoveryStage.of(placement) != RecoveryStage.LIVE
                && finance.sweeps().mustLearnOfRestore(placement.clusterId())) {
            propose(new FinanceCommand.Restored(placement.clusterId()));
        }
        finance.sweeps().open().stream()
                .filter(sweep -> sweep.hasRecoveredToCount() && !PayoutGate.isAhead(placement))
                .findFirst()
                .ifPresent(sweep -> propose(new FinanceCommand.CountRecovered(sweep.run())));
    }

    /** Every payout of a run starts here. The oldest run that can start any goes first. */
    private void step() {
        GatewayRoster roster = GatewayRoster.of(reactor.view().newest());
        List<Sweep> due = finance.sweeps().open().stream()
                .filter(each -> each.hasPayoutsToStart()
                        && !roster.payers(each.gateway()).isEmpty())
                .toList();
        List<String> runs = due.stream().map(Sweep::run).toList();
        funds.keySet().retainAll(runs);
        allowances.keySet().retainAll(runs);
        available.keySet().retainAll(runs);
        stepping = !ended && !due.isEmpty() && !finance.holds().stopAll();
        if (!stepping) {
            return;
        }
        reactor.loop().schedule(STEP_MS, this::step);
        Set<String> beingSwept = new HashSet<>();
        for (Sweep sweep : due) {
            boolean isNext = sweep.hasAccountsLeft()
                    ? beingSwept.add(sweep.currency())
                    : sweep.postponed().size() > 0;
            if (step(sweep, isNext, roster)) {
                return;
            }
        }
    }

    /** Returns whether it has proposed a step. */
    private boolean step(Sweep sweep, boolean isNext, GatewayRoster roster) {
        boolean chooses = choosesGateways() && !sweep.gateway().isRecorded();
        boolean hasAllowance = chooses && finance.gatewayFunds().hasAllowances();
        boolean takesTurns = chooses && !hasAllowance && finance.waitsForGateways();
        int sideBySide = takesTurns ? 1 : shards().size();
        int most = Math.clamp(MAX_PAYOUTS_PER_S * STEP_MS / 1000 / sideBySide, 1, MAX_STEP_PAYOUTS);
        GatewaySet shut = finance.waitsForGateways() ? gate.shut(sweep.gateway()) : GatewaySet.NONE;
        int ready = sweep.ready(shut, most).size();
        if (!isNext && ready == 0) {
            return false;
        }
        if (chooses && !finance.gatewayFunds().isKnown()) {
            return false;
        }
        RunFunds others = funds.computeIfAbsent(sweep.run(), _ -> new RunFunds(reactor, shard));
        RunFunds.Reading read = RunFunds.Reading.NEEDLESS;
        if (hasAllowance) {
            read = readAllowance(sweep);
        } else if (chooses) {
            read = others.read(sweep, ready > 0, takesTurns, POLL_MS_PER_SHARD * shards().size());
        }
        if (read == null) {
            return false;
        }
        int underWay = finance.sweeps().open().stream()
                        .mapToInt(Sweep::payoutsUnderWay)
                        .sum()
                - gate.awaitingOperator();
        int room = isNext && read.isOnTurn() ? Math.max(0, MAX_PAYOUTS_UNDER_WAY / sideBySide - underWay) : 0;
        Ceiling ceiling = Ceiling.NONE;
        if (line != null && room > 0) {
            AvailableFunds atProvider = available.computeIfAbsent(
                    sweep.run(), _ -> new AvailableFunds(reactor, shard, finance.sweeps(), line));
            room = atProvider.allow(sweep, Math.min(most, room));
            ceiling = atProvider.ceilingOfStep(sweep);
        }
        int wanted = Math.min(most, ready + room);
        int granted = leader.holdsLease() ? gate.take(sweep.gateway(), shut, wanted) : 0;
        if (granted > 0) {
            propose(sweep.advance(granted, room > 0, read.elsewhere().withRetired(roster.retired()), shut, ceiling));
        }
        if (granted == 0 || room == 0 || !takesTurns) {
            others.giveUp();
        }
        return granted > 0;
    }

    private RunFunds.@Nullable Reading readAllowance(Sweep sweep) {
        Holdings elsewhere = allowances
                .computeIfAbsent(sweep.run(), _ -> new RunAllowance(new Allowances(reactor, shard, sweep.currency())))
                .read(sweep, Math.max(SURVEY_EVERY_MS, POLL_MS_PER_SHARD * shards().size()));
        return elsewhere == null ? null : new RunFunds.Reading(elsewhere, true);
    }

    private boolean choosesGateways() {
        return finance.knowsGateways() && OtherHoldings.matter(reactor.view().newest());
    }

    private void startDueRuns(long wallMs) {
        through.removeIf(
                id -> finance.runs().open().stream().noneMatch(run -> run.id().equals(id)));
        List<String> passed = finance.sweeps().mayPostpone() ? List.copyOf(through) : List.of();
        if (finance.schedules().anyDue(wallMs, passed)) {
            propose(new FinanceCommand.StartDueRuns(passed));
        }
        for (Schedule due : finance.schedules().dueByCron(wallMs, passed)) {
            Timetable times = Timetable.of(due.plan());
            long timeMs = Math.max(due.nextAtMs(), times.lastTimeBy(wallMs));
            propose(new FinanceCommand.StartCronRun(due.id(), timeMs, times.nextAfter(wallMs), passed));
        }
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
                } else if (run.canceled() || parts.stream().allMatch(Progress::isThrough)) {
                    through.add(run.id());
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
        if (line != null) {
            line.close();
        }
    }
}

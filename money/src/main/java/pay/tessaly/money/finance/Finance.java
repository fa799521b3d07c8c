package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.GatewayFunds;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Loans;
import pay.tessaly.money.journal.Misplaced;
import pay.tessaly.money.journal.OldSums;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/**
 * The finance team's part of one ledger shard. What concerns all sellers (runs, schedules, remittances, and holds on
 * all) is decided on one of them, the home shard.
 */
public final class Finance implements Encodable {
    /** The index of the home shard among the ledger shards. */
    public static final int HOME = 0;

    private final Notices notices = new Notices();
    private final Supplier<FeatureLevel> level;
    private final GatewayFunds gatewayFunds;
    private final Payer payer;
    private final Balances balances;
    private final Holds holds;
    private final Sweeps sweeps;
    private final Runs runs;
    private final Schedules schedules;
    private final HeldTax heldTax;
    private final Remittances remittances;
    private final Adjustments adjustments;
    private final SellerRisk risk;
    private final Debts debts;
    private final ReserveRecovery recovery;

    public Finance(ShardHistory history, Supplier<FeatureLevel> level, Journal journal, Payer payer) {

        this.level = level;
        this.payer = payer;
        balances = journal.balances();
        gatewayFunds = journal.gatewayFunds();
        holds = new Holds(history, notices, level);
        recovery = new ReserveRecovery(history, journal, holds);
        risk = new SellerRisk(history, level, journal, recovery);
        debts = new Debts(history, journal);
        sweeps = new Sweeps(history, level, journal, payer, holds, risk);
        runs = new Runs(history, notices);
        schedules = new Schedules(history, runs);
        heldTax = new HeldTax(history, journal, notices);
        remittances = new Remittances(history, level, journal, heldTax);
        adjustments = new Adjustments(history, journal);
    }

    public Reply apply(FinanceCommand command, long nowMs, Effects effects) {
        return switch (command) {
            case FinanceCommand.Adjust adjust ->
                byHand(adjust.entry(), nowMs, () -> adjustments.post(adjust, nowMs, effects));
            case FinanceCommand.ClaimTax claim -> heldTax.claim(claim.adjustment(), claim.reading(), effects);
            case FinanceCommand.Remit remit -> remittances.remit(remit, true, nowMs, effects);
            case FinanceCommand.RemitIfHeld(FinanceCommand.Remit remit) ->
                remittances.remit(remit, false, nowMs, effects);
            case FinanceCommand.PlaceHold place -> holds.place(place, nowMs, effects);
            case FinanceCommand.ReleaseHold release -> holds.release(release, nowMs, effects);
            case FinanceCommand.ReleaseHoldOnce once -> holds.releaseOnce(once, nowMs, effects);
            case FinanceCommand.CopyHold(Hold hold) -> holds.merge(hold);
            case FinanceCommand.StartRun(String id, Terms terms) -> runs.start(id, terms, "", nowMs, effects);
            case FinanceCommand.CancelRun(String id) -> runs.cancel(id, effects);
            case FinanceCommand.FinishRun(String id, Progress summary) -> runs.finish(id, summary, nowMs);
            case FinanceCommand.StartSweep(String run, Terms terms) -> sweeps.start(run, terms, nowMs);
            case FinanceCommand.StopSweep(String run) -> sweeps.stop(run);
            case FinanceCommand.Advance step -> sweeps.advance(step, nowMs, effects);
            case FinanceCommand.Restored(long clusterId) -> sweeps.restored(clusterId);
            case FinanceCommand.FollowRestore(RestoreProgress told) -> {
                recovery.setProgress(restore().after(told));
                yield Verdict.OK;
            }
            case FinanceCommand.CountRecovered(String run) -> sweeps.countRecovered(run, nowMs, effects);
            case FinanceCommand.CountGatewayFunds(int gateways) -> {
                gatewayFunds.countOld(gateways);
                if (gatewayFunds.startClaims()) {
                    payer.openPayouts()
                            .forEach(each -> gatewayFunds.send(
                                    each.gateway(), Saga.ownerOf(each.key()), each.currency(), each.amount()));
                    sweeps.setAllAside();
                }
                yield Verdict.OK;
            }
            case FinanceCommand.AddOldSums(OldSums sums) -> {
                gatewayFunds.add(sums);
                yield Verdict.OK;
            }
            case FinanceCommand.MoveMisplaced(List<Misplaced> all) -> {
                gatewayFunds.move(all);
                yield Verdict.OK;
            }
            case FinanceCommand.Lend(long clusterId, String currency, Loans.Total asked) -> {
                gatewayFunds.loans().enter(clusterId);
                long total = gatewayFunds.lend(currency, asked);
                yield Reply.of(out -> out.number(total));
            }
            case FinanceCommand.TakeLoans(long clusterId, String currency, List<Loans.Total> totals) -> {
                gatewayFunds.loans().enter(clusterId);
                totals.forEach(total -> gatewayFunds.loans().receive(currency, total));
                yield Verdict.OK;
            }
            case FinanceCommand.AddSchedule add ->
                schedules.add(add.id(), add.plan(), add.chosenAtMs(), nowMs, effects);
            case FinanceCommand.StartCronRun due -> schedules.startByCron(due, nowMs);
            case FinanceCommand.SetSettings asked -> risk.set(asked, nowMs, effects);
            case FinanceCommand.ReleaseReserves(int limit) -> risk.reserves().releaseDue(limit, nowMs);
            case FinanceCommand.SettleDebt(Entry entry, String reason) ->
                byHand(entry, nowMs, () -> debts.settle(entry, reason, restore().isBeforeResume(), nowMs, effects));
            case FinanceCommand.StopSchedule(String id) -> schedules.stop(id, effects);
            case FinanceCommand.StartDueRuns(List<String> through) -> schedules.startDue(through, nowMs);
            case FinanceCommand.Delivered(long number) -> notices.delivered(number);
            case FinanceCommand.Notify(List<FinanceCommand> several) -> {
                several.forEach(each -> apply(each, nowMs, effects));
                yield Verdict.OK;
            }
        };
    }

    private Reply byHand(Entry entry, long nowMs, Supplier<Reply> posting) {
        if (entry.kind() != EntryKind.ADJUSTMENT || entry.changeOf(Account.PAYABLE) < 0) {
            risk.reserves().noteDebt(entry.seller(), entry.currency(), nowMs);
        } else {
            risk.reserves().noteCredit(entry.seller(), entry.currency(), nowMs);
        }
        Reply reply = posting.get();
        risk.reserves().catchUp(entry.seller(), entry.currency(), nowMs);
        return reply;
    }

    public RestoreProgress restore() {
        return recovery.progress();
    }

    public Reply answer(FinanceQuery query) {
        String id = query.id();
        return switch (query.subject()) {
            case ADJUSTMENT -> found(adjustments.find(query.seller(), id));
            case REMITTANCE -> found(remittances.find(id));
            case REMITTANCES ->
                remittances.ids.page(query.from(), query.limit(), in -> requireNonNull(remittances.find(in.text())));
            case SETTINGS -> Reply.of(risk.settingsOf(query.seller()));
            case REPAYMENT -> found(debts.find(EntryKind.DEBT_REPAID, query.seller(), id));
            case WRITE_OFF -> found(debts.find(EntryKind.DEBT_WRITTEN_OFF, query.seller(), id));
            case HOLD -> found(holds.find(query.seller(), id));
            case HOLDS -> Reply.of(out -> out.list(holds.on(query.seller()), Hold::write));
            case RUN -> found(runs.find(id));
            case RUNS -> runs.ids.page(query.from(), query.limit(), in -> requireNonNull(runs.find(in.text())));
            case SWEEP ->
                Reply.of(out -> {
                    sweeps.progress(id).write(out);
                    out.flag(holds.stopAll());
                });
            case WAITS ->
                Reply.of(out -> {
                    sweeps.progress(id).write(out);
                    sweeps.waits(id, query.seller(), query.from()).write(out);
                });
            case UNPAID -> sweeps.unpaidBy(id).page(query.from(), query.limit(), Unpaid::read);
            case NOTICES -> Reply.of(out -> out.number(notices.delivered()).number(notices.last()));
            case DELIVERED_TAX_CLAIMS -> Reply.of(out -> out.number(heldTax.delivered(id)));
            case GATEWAY_FUNDS -> Reply.of(knownFunds(id));
            case FUNDS_FOR_RUN ->
                Reply.of(out -> {
                    knownFunds(query.seller()).write(out);
                    out.choice(sweeps.standing(id, query.seller()));
                });
            case FUNDS_FOR_SELLER ->
                Reply.of(out -> {
                    gatewayFunds.in(id).write(out);
                    out.number(gatewayFunds.homeOf(balances.find(query.seller(), id)));
                });
            case ALLOWANCE ->
                Reply.of(gatewayFunds.tell(
                        id, query.from(), balances.find(query.seller(), id), sweeps.partsOf(query.seller(), id)));
            case QUEUE, LEADER_TIME -> Verdict.NOT_FOUND;
            case GATEWAY_CLEARING -> Reply.of(gatewayFunds.postedIn(id));
            case SCHEDULE -> found(schedules.find(id));
            case SCHEDULES -> Reply.of(out -> out.list(schedules.active(), Schedule::write));
        };
    }

    private Holdings knownFunds(String currency) {
        return knowsFunds() ? gatewayFunds.in(currency) : Holdings.NONE;
    }

    /** Below V0_6 a reader can't be told that they aren't known. */
    public boolean knowsFunds() {
        return gatewayFunds.isKnown() || !waitsForGateways();
    }

    /** Whether each of a run's payouts waits for a step that lets its gateway pay. */
    public boolean waitsForGateways() {
        return level.get().atLeast(FeatureLevel.V0_6);
    }

    /** Whether a filed record with this key is an adjustment's {@code PlacedEntry}. */
    public static boolean isAdjustment(String key) {
        return key.startsWith(Filed.prefixOf(Adjustments.FILED_AS));
    }

    public static boolean isFinishedRun(String key) {
        return key.startsWith(Filed.prefixOf(Runs.FILED_AS));
    }

    /** Whether a filed record with this key is a {@link Hold} as it was just after it was placed or released. */
    public static boolean isHoldEvent(String key) {
        return key.startsWith(Filed.prefixOf(Holds.EVENTS_FILED_AS));
    }

    static Reply found(@Nullable Encodable value) {
        return value == null ? Verdict.NOT_FOUND : Reply.of(value);
    }

    /** Whether the shard can choose a payout's gateway. */
    public boolean knowsGateways() {
        return level.get().atLeast(FeatureLevel.V0_5);
    }

    public GatewayFunds gatewayFunds() {
        return gatewayFunds;
    }

    public Notices notices() {
        return notices;
    }

    public SellerRisk risk() {
        return risk;
    }

    public Holds holds() {
        return holds;
    }

    public Sweeps sweeps() {
        return sweeps;
    }

    public Runs runs() {
        return runs;
    }

    public Schedules schedules() {
        return schedules;
    }

    @Override
    public void write(Encoder out) {
        List.of(notices, holds, sweeps, runs, schedules).forEach(part -> part.write(out));
        if (knowsGateways()) {
            gatewayFunds.write(out);
        }
        if (level.get().atLeast(FeatureLevel.V0_7)) {
            risk.write(out);
        }
        if (level.get().atLeast(FeatureLevel.V0_8)) {
            restore().write(out);
        }
    }

    public void load(Decoder in) {
        notices.load(in);
        holds.load(in);
        sweeps.load(in);
        runs.load(in);
        schedules.load(in);
        if (knowsGateways()) {
            gatewayFunds.load(in);
        }
        if (level.get().atLeast(FeatureLevel.V0_7)) {
            risk.load(in);
        }
        if (level.get().atLeast(FeatureLevel.V0_8)) {
            recovery.setProgress(RestoreProgress.read(in));
        }
    }
}

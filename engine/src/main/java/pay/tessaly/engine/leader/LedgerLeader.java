package pay.tessaly.engine.leader;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.query.Callback;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.query.JournalPage;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryQuery;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.RestoreProgress;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.Span;

/** The leader of a ledger shard. It also answers for balances and the journal. */
public final class LedgerLeader extends SagaLeader {
    private final Ledger ledger;
    private final LedgerDuties duties;
    private final TimedReleases releases;
    private final LedgerScreen screen;
    private final FundsDesk funds;
    private final Runnable stopMeasuring;

    /** The level at which the old payouts were last found indexed. V0_7 stores that fact anew, and searches get 503 until it has. */
    private FeatureLevel oldPayoutsIndexedAt = FeatureLevel.V0_2;

    private RestoreProgress toldOfRestore;

    public LedgerLeader(ShardContext context, Leader leader, Ledger ledger, LedgerDuties.Factory backOffice) {
        super(context, leader, ledger);
        this.ledger = ledger;
        toldOfRestore = ledger.finance().restore();

        releases = new TimedReleases(
                context.reactor(),
                leader,
                ledger.pending(),
                ledger.finance().risk().reserves());
        funds = new FundsDesk(context.reactor().loop(), leader, ledger.finance()::answer);
        screen = new LedgerScreen(context, ledger, calls, releases, funds);
        duties = backOffice.start(leader, new AdmittedRuns(context, screen, admission, dispatcher));
        stopMeasuring = context.meters().watch(releases::measure);
        if (recovery != null) {
            recovery.searchForRuns(ledger, this::askHome);
        }
    }

    private void askHome(FinanceQuery query, Consumer<@Nullable Decoder> then) {
        Shard home =
                context.reactor().view().placement().shards(ShardKinds.LEDGER).get(Finance.HOME);
        context.reactor()
                .router()
                .read(
                        home.id(),
                        new Query.OfFinance(query),
                        0,
                        answer -> then.accept(answer instanceof Answer.Ok ok ? Reply.valueOf(ok.body()) : null));
    }

    /** The resume goes by a recovery's status, and mustn't overtake a run that has just been started again. */
    @Override
    void follow(Instruction instruction, Consumer<Answer> reply) {
        if (recovery == null || !(instruction instanceof Instruction.OfRecovery(RecoveryQuery.Status _))) {
            super.follow(instruction, reply);
            return;
        }
        recovery.learnOfRuns(knowsAll -> {
            if (knowsAll && !hasEnded()) {
                super.follow(instruction, reply);
            } else {
                reply.accept(Answer.unavailable("a ledger shard has yet to learn of the payout runs"));
            }
        });
    }

    @Override
    public void tick() {
        followRestore();
        super.tick();
        duties.tick();
        releases.tick();
        if (oldPayoutsIndexedAt != ledger.level()
                && ledger.level().atLeast(FeatureLevel.V0_6)
                && !leader.isDiskNearlyFull()
                && leader.backlogMs() < Duty.YIELD_AT_BACKLOG_MS) {
            if (ledger.oldPayouts().areIndexed()) {
                oldPayoutsIndexedAt = ledger.level();
            } else {
                leader.propose(new LedgerCommand.IndexOldPayouts());
            }
        }
    }

    /** It goes into the log ahead of any command that the new stage allows. */
    private void followRestore() {
        if (recovery != null && ledger.level().atLeast(FeatureLevel.V0_8)) {
            RestoreProgress next = toldOfRestore.after(
                    RecoveryStage.progressOf(context.reactor().view().placement()));
            if (!next.equals(toldOfRestore)) {
                toldOfRestore = next;
                leader.propose(new LedgerCommand.OfFinance(new FinanceCommand.FollowRestore(next)));
            }
        }
    }

    @Override
    public void end() {
        super.end();
        duties.end();
        stopMeasuring.run();
    }

    @Override
    public Decision admit(Decoder in) {
        followRestore();
        LedgerCommand command = LedgerCommand.read(in);
        if (command instanceof LedgerCommand.Settle(Outcome outcome) && Callback.isNext(in)) {
            return take(Callback.read(outcome, in));
        }
        Answer refusal = screen.refusal(command);
        if (refusal == null && command instanceof LedgerCommand.Release asked) {
            Reply repeat =
                    ledger.pending().repeatOfRelease(new LegId(asked.checkout(), asked.seller()), asked.placedAtMs());
            return repeat == null ? Decision.COMMIT : new Decision.AnswerOnceCommitted(Answer.ok(repeat::writeReply));
        }
        return Decision.commitUnless(refusal != null ? refusal : admitPayout(command));
    }

    private @Nullable Answer admitTransfer(LedgerCommand.PayOut asked) {
        return needsNoRoom(LedgerScreen.keyOf(asked))
                ? null
                : admission.payout(context.gateways()
                        .of(ledger.gatewayFor(asked), asked.seller())
                        .budget());
    }

    private @Nullable Answer admitPayout(LedgerCommand command) {
        return switch (command) {
            case LedgerCommand.PayOut payOut -> admitTransfer(payOut);
            case LedgerCommand.TryPayOut(LedgerCommand.PayOut payOut) ->
                screen.sendsNothing(payOut) ? null : admitTransfer(payOut);
            default -> null;
        };
    }

    @Override
    Answer verify(Instruction.Verify asked) {
        return duties.verify(asked);
    }

    @Override
    void read(Query query, Consumer<Answer> reply) {
        if (query instanceof Query.OfFinance(FinanceQuery asked)
                && asked.subject().tellsFunds()) {
            funds.readOnceApplied(() -> super.read(query, reply), reply);
        } else {
            super.read(query, reply);
        }
    }

    @Override
    void writePending(OperationRef ref, Encoder out) {
        LedgerQuery.payout(ledger, ref.sagaKey()).write(out);
    }

    @Override
    Reply answer(Query query) {
        Journal journal = ledger.journal();
        return switch (query) {
            case Query.SellerTotals(String seller, String currency) -> Reply.of(journal.sellerTotals(seller, currency));
            case Query.OfFinance(FinanceQuery asked) -> funds.answer(asked);
            case Query.OfLedger asked -> asked.query().answer(ledger);
            case Query.ShardTotals() -> Reply.of(out -> Journal.writeTotals(journal.shardTotals(), out));
            case Query.JournalFrom(long position, int limit) -> JournalPage.scan(context.history(), position, limit);
            case Query.JournalBetween(Span timesMs, long position, int limit) ->
                JournalPage.scan(
                        context.history(),
                        position == 0 ? journal.positionBefore(timesMs.from()) : position,
                        timesMs,
                        limit);
            case Query.Find _, Query.AwaitLeg _, Query.OwedSales _, Query.OpenAt _, Query.Inspect _ ->
                Verdict.NOT_FOUND;
        };
    }
}

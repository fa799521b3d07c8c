package pay.tessaly.engine.leader;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.ShardAdmission;
import pay.tessaly.engine.backup.BackupBarrier;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.gateway.Briefing;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.engine.gateway.ManualSettlement;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.metrics.StepMeters;
import pay.tessaly.engine.part.SagaDuty;
import pay.tessaly.engine.part.ShardLeader;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.Recovery;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Effect;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Verdict;

/** What the leaders of both kinds of shard do: call the gateway, answer for sagas, and refuse what they can't finish. */
public abstract class SagaLeader implements SagaDuty, BackupHold {
    final ShardContext context;
    final Leader leader;
    final BackupBarrier barrier;
    private final SagaStateMachine sagas;
    final ShardAdmission admission;
    final CallDispatcher dispatcher;
    final @Nullable Recovery recovery;
    final Watches watches;
    private final StepMeters.Commits commits;
    private boolean ended;

    SagaLeader(ShardContext context, Leader leader, SagaStateMachine sagas) {
        this.context = context;
        this.leader = leader;
        this.sagas = sagas;
        Reactor reactor = context.reactor();
        barrier = new BackupBarrier(
                reactor.loop(),
                leader,
                context.history(),
                context.shard().kind().equals(ShardKinds.CHECKOUT));
        admission = new ShardAdmission(
                reactor.loop(), leader, context.scheduler().capacity(), context.scheduler()::placeOf, this::capReached);
        commits = context.scheduler().meters().steps().commits(context.shard().kind());
        watches = new Watches(reactor.loop(), sagas, leader.gate());
        dispatcher = new CallDispatcher(
                context.scheduler(),
                context.feed(),
                reactor.loop(),
                leader,
                sagas::level,
                sagas.spoiledKeys(),
                sagas::find,
                command -> reactor.router().write(context.shard().id(), command, _ -> {}));
        recovery = Recovery.ifNeeded(
                reactor, leader, sagas, dispatcher, context.scheduler().gateway(), context.feed());
        Consumer<GatewayCall> inherit = recovery == null ? dispatcher::inherit : recovery::inherit;
        sagas.forEachOpenSaga(saga -> saga.forEachOpenCall(inherit));
    }

    /** The answer to a command that is newer than the shard, or null. */
    @Nullable
    Answer refusalByLevel(Command command) {
        return sagas.level().atLeast(command.since()) ? null : ShardLeader.tooNew(command.since());
    }

    /** A callback's outcome is followed by its operation's fingerprint. Only what the dispatcher makes of it is logged. */
    Answer calledBack(Outcome outcome, Decoder fingerprint) {
        dispatcher.calledBack(outcome, fingerprint.number());
        dispatcher.noticeHold(outcome);
        return Answer.ok(Verdict.OK::writeReply);
    }

    /** Answers the queries that only this kind of shard knows. */
    abstract Reply answer(Query query);

    @Override
    public boolean isHolding() {
        return barrier.isHolding();
    }

    /** A backup may have stopped holding this shard. */
    void afterCut() {}

    /** Names the hard cap of this kind of shard that is reached, if one is. */
    @Nullable
    String capReached(boolean forNewSaga) {
        return null;
    }

    /** The answer to a refund or payout that can't start now, or null. A repeat always gets through. */
    @Nullable
    Answer refusal(String key) {
        if (sagas.find(key) != null) {
            return null;
        }
        Answer paused = refusalIfPaused(key);
        return paused != null || admission.redeem(key) ? paused : admitTransfer(key);
    }

    private @Nullable Answer admitTransfer(String key) {
        return context.shard().kind().equals(ShardKinds.CHECKOUT)
                ? admission.refunds(Saga.ownerOf(key), 1)
                : admission.payout(Saga.ownerOf(key));
    }

    /** Only the verdict is given. */
    private Answer findOrAdmit(String key, @Nullable Order order) {
        if (sagas.find(key) != null) {
            return Answer.ok(Verdict.OK::writeReply);
        }
        Answer refusal =
                admission.ahead(key, () -> order == null ? admitTransfer(key) : admission.checkout(key, order));
        return refusal != null ? refusal : Answer.ok(Verdict.NOT_FOUND::writeReply);
    }

    @Nullable
    Answer refusalIfPaused(String key) {
        Intake kind = Intake.of(context.shard(), key);
        return kind.isPaused(context.reactor().view().newest())
                ? Answer.unavailable("new " + Json.name(kind) + " are paused")
                : null;
    }

    @Override
    public void read(Decoder in, Consumer<Answer> reply) {
        read(Query.read(in), reply);
    }

    void read(Query query, Consumer<Answer> reply) {
        if (query instanceof Query.Find find) {
            Answer doubt = find.until() == Query.Until.KNOWN && recovery != null
                    ? recovery.refusalUnlessKnown(find.key())
                    : null;
            if (doubt == null) {
                watches.answer(find, reply);
            } else {
                reply.accept(doubt);
            }
        } else if (query instanceof Query.FindOrAdmit find) {
            reply.accept(findOrAdmit(find.key(), find.order()));
        } else if (query instanceof Query.AwaitLeg leg) {
            watches.await(leg.checkout(), leg, leg.holdMs(), reply);
        } else if (query instanceof Query.Cut cut) {
            reply.accept(barrier.answer(cut.query()));
            afterCut();
        } else if (query instanceof Query.OfRecovery asked) {
            reply.accept(asked.query().answer(recovery, sagas, context.history(), context.feed()));
        } else if (query instanceof Query.Settle(ManualSettlement asked)) {
            asked.carryOut(sagas, dispatcher, report -> reply.accept(Answer.ok(Reply.of(report)::writeReply)));
        } else if (query instanceof Query.Brief(Briefing briefing)) {
            dispatcher.briefings().take(briefing, recovery != null);
            reply.accept(Answer.ok(Verdict.OK::writeReply));
        } else if (query instanceof Query.Refused(Briefing.Refusal refusal)) {
            dispatcher.briefings().take(refusal, recovery != null);
            reply.accept(Answer.ok(Verdict.OK::writeReply));
        } else if (query instanceof Query.Trace(String key, String traceId)) {
            context.scheduler().meters().log().trace(key, traceId);
            reply.accept(Answer.ok(Verdict.OK::writeReply));
        } else {
            reply.accept(Answer.ok(answer(query)::writeReply));
        }
    }

    @Override
    public void carryOut(Effect.OnSagas effect) {
        switch (effect) {
            case Effect.CallOpened(GatewayCall call) -> opened(call);
            case Effect.CapturesOpened(Saga checkout) -> capturesOpened(checkout);
            case Effect.CallSettled(OperationRef ref) -> settled(ref);
            case Effect.CallOutdated(OperationRef ref) -> outdated(ref);
            case Effect.SagaChanged(Saga saga) -> changed(saga);
            case Effect.EntriesQueued() -> queued();
        }
    }

    void queued() {}

    void capturesOpened(Saga checkout) {}

    void opened(GatewayCall call) {
        if (recovery == null) {
            dispatcher.start(call);
        } else {
            recovery.start(call);
        }
    }

    private void outdated(OperationRef ref) {
        dispatcher.withdraw(ref);
        if (recovery != null) {
            recovery.outdated(ref);
        }
    }

    private void settled(OperationRef ref) {
        dispatcher.settled(ref);
        if (recovery != null) {
            recovery.settled(ref);
        }
    }

    void changed(Saga saga) {
        watches.changed(saga);
        if (saga.isFinal()) {
            context.scheduler().meters().finished(saga);
        }
        if (recovery != null) {
            recovery.changed(saga);
        }
    }

    @Override
    public void committed(long waitedMs, long tookMs) {
        commits.add(waitedMs, tookMs);
    }

    @Override
    public void tick() {
        watches.expire();
        barrier.tick();
        if (recovery != null) {
            recovery.tick();
        }
    }

    @Override
    public void end() {
        ended = true;
        dispatcher.end(
                briefing -> tellSuccessor(new Query.Brief(briefing)),
                refusal -> tellSuccessor(new Query.Refused(refusal)),
                context.lastAnswers());
        if (recovery != null) {
            recovery.end();
        }
        watches.end();
    }

    private void tellSuccessor(Query query) {
        Reactor reactor = context.reactor();
        reactor.loop().execute(() -> reactor.router().read(context.shard().id(), query, 0, _ -> {}));
    }

    boolean isReplaying() {
        return recovery != null && recovery.isReplaying();
    }

    boolean hasEnded() {
        return ended;
    }
}

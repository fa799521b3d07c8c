package pay.tessaly.engine.leader;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.LostCommits;
import pay.tessaly.engine.admission.MemoryRoom;
import pay.tessaly.engine.admission.ShardAdmission;
import pay.tessaly.engine.admission.Work;
import pay.tessaly.engine.backup.BackupBarrier;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.gateway.Briefing;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.engine.gateway.Calls;
import pay.tessaly.engine.gateway.GatewayScheduler;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.ManualSettlement;
import pay.tessaly.engine.metrics.StepMeters;
import pay.tessaly.engine.part.SagaDuty;
import pay.tessaly.engine.query.Callback;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.Recovery;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.trace.Tracer;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effect;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Verdict;

/** What the leaders of both kinds of shard do: call the gateway, answer for sagas, and refuse what they can't finish. */
public abstract class SagaLeader implements SagaDuty, BackupHold {
    static final Answer OK = Answer.ok(Verdict.OK::writeReply);

    final ShardContext context;
    final Leader leader;
    final BackupBarrier barrier;
    private final SagaStateMachine sagas;
    final ShardAdmission admission;
    final MemoryRoom memory;
    final OrderPlacement placement;
    final CallDispatcher dispatcher;
    final Calls calls;

    /** Only for the steps of a restore. Payments know it as {@link #calls}. */
    final @Nullable Recovery recovery;

    final TakeOver takeOver;
    final SagaSurveys surveys;
    final Watches watches;
    private final LossScreen losses;
    private final StepMeters.Commits commits;
    private boolean ended;

    SagaLeader(ShardContext context, Leader leader, SagaStateMachine sagas) {
        this.context = context;
        this.leader = leader;
        this.sagas = sagas;
        losses = new LossScreen(leader, sagas, context.gateways()::roster);
        Reactor reactor = context.reactor();
        barrier = new BackupBarrier(
                reactor.loop(),
                leader,
                context.history(),
                context.shard().kind().equals(ShardKinds.CHECKOUT));
        memory = new MemoryRoom(reactor.loop(), leader, sagas, context::heapOfAReplica, context.gateways()::budgets);
        admission = new ShardAdmission(reactor.loop(), leader, caps(), memory, sagas::level);
        placement = new OrderPlacement(context.gateways(), admission, reactor.loop());
        commits = context.meters().steps().commits(context.shard().kind());
        watches = new Watches(reactor.loop(), sagas, leader.gate());
        dispatcher = new CallDispatcher(
                context.gateways(),
                context.feed(),
                context.keyAges(),
                reactor.loop(),
                leader,
                sagas::level,
                sagas.spoiledKeys(),
                sagas::find,
                command -> reactor.router().write(context.shard().id(), command, _ -> {}));
        recovery = Recovery.ifNeeded(
                reactor, leader, sagas, dispatcher, context.gateways(), context.feed(), context.history());
        calls = recovery == null ? new Calls.Direct(dispatcher) : recovery;
        takeOver = new TakeOver(sagas, calls::inherit, dispatcher.slices());
        surveys = new SagaSurveys(sagas, takeOver, dispatcher.slices());
    }

    /** The gateway won't repeat a callback that is answered, so the answer waits for all that the leader makes of it. */
    Decision take(Callback callback) {
        takeOver.now(callback.outcome().ref().sagaKey());
        if (!dispatcher.calledBack(callback.outcome(), callback.fingerprint(), callback.signers())) {
            unclaimed(callback);
        }
        dispatcher.noticeHold(callback.outcome());
        OperationRef ref = callback.outcome().ref();
        return ref.kind() == OperationRef.Kind.AUTHORIZATION && calls.isLookingUp(ref.owner())
                ? new Decision.AnswerNow(Answer.unavailable("the checkout is being looked up after a restore"))
                : new Decision.AnswerOnceCommitted(OK);
    }

    /** The callback is about no open call. */
    void unclaimed(Callback callback) {}

    @Override
    public @Nullable Answer lossAgainstCommand(PartTag tag, Decoder command) {
        return losses.refusalOfCommand(tag, command);
    }

    @Override
    public @Nullable Answer lossAgainstQuery(PartTag tag, Decoder query) {
        return losses.refusalOfQuery(tag, query);
    }

    /** Shows the saga of a call that is pending at the gateway. */
    abstract void writePending(OperationRef ref, Encoder out);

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
    String capReached(Work work) {
        return null;
    }

    @Nullable
    String capReachedFor(String checkout, @Nullable Order order) {
        return null;
    }

    private ShardAdmission.Caps caps() {
        return new ShardAdmission.Caps() {
            @Override
            public @Nullable String reached(Work work) {
                return capReached(work);
            }

            @Override
            public @Nullable String reachedFor(String checkout, @Nullable Order order) {
                return capReachedFor(checkout, order);
            }
        };
    }

    /** Takes room for a refund or payout, or gives the refusal. A repeat needs none, and nor does one that was admitted ahead. */
    @Nullable
    Answer admitTransfer(String key) {
        return needsNoRoom(key) ? null : admitNewTransfer(key);
    }

    boolean needsNoRoom(String transfer) {
        return sagas.find(transfer) != null || admission.redeem(transfer);
    }

    private @Nullable Answer admitNewTransfer(String key) {
        return context.shard().kind().equals(ShardKinds.CHECKOUT)
                ? admission.refunds(
                        Saga.ownerOf(key), gatewayOf(Saga.ownerOf(key)).budget(), 1, 0)
                : admission.payout(context.gateways()
                        .of(GatewayNumber.BY_HASH, Saga.ownerOf(key))
                        .budget());
    }

    /** With one gateway it reads nothing. */
    GatewayScheduler gatewayOf(String checkout) {
        Gateways gateways = context.gateways();
        return gateways.roster().count() > 1 && sagas.find(checkout) instanceof Checkout found
                ? gateways.of(found)
                : gateways.of(GatewayNumber.BY_HASH, checkout);
    }

    private Answer admitAhead(String key, @Nullable Order order) {
        if (sagas.find(key) != null) {
            return OK;
        }
        Answer refusal = admission.ahead(
                key,
                () -> order == null
                        ? admitNewTransfer(key)
                        : placement.admit(key, order, sagas.level()).refusal());
        return refusal instanceof Answer.Refused ? refusal : Answer.ok(Verdict.NOT_FOUND::writeReply);
    }

    @Override
    public void read(Decoder in, Consumer<Answer> reply) {
        int number = in.count();
        Instruction instruction = Instruction.read(number, in);
        if (instruction == null) {
            read(Query.read(number, in), reply);
        } else {
            follow(instruction, reply);
        }
    }

    void read(Query query, Consumer<Answer> reply) {
        if (query instanceof Query.Find find) {
            Answer doubt = find.until() == Query.Until.KNOWN ? calls.refusalUnlessKnown(find.key()) : null;
            Answer loss = LostCommits.refusalIfPossible(leader);
            if (loss != null && sagas.show(find.key()) == Verdict.NOT_FOUND) {
                reply.accept(loss);
            } else if (doubt == null) {
                watches.answer(find, reply);
            } else {
                reply.accept(doubt);
            }
        } else if (query instanceof Query.OpenAt(int place, long page)) {
            new SagasAtGateway(sagas, context.gateways().roster(), place)
                    .onPage(page, dispatcher.slices(), found -> reply.accept(Answer.ok(found::writeReply)));
        } else if (query instanceof Query.AwaitLeg leg) {
            watches.await(leg.checkout(), leg, leg.holdMs(), reply);
        } else {
            Answer loss = LostCommits.refusalIfProved(leader);
            if (loss != null) {
                reply.accept(loss);
            } else if (query instanceof Query.Inspect(InspectionQuery asked)) {
                inspect(asked, reply);
            } else {
                reply.accept(Answer.ok(answer(query)::writeReply));
            }
        }
    }

    void inspect(InspectionQuery query, Consumer<Answer> reply) {
        long wallMs = context.reactor().loop().wallMs();
        switch (query) {
            case InspectionQuery.Stuck(InspectionQuery.Wanted wanted) ->
                surveys.add(new StuckSagas(true, wanted, wallMs, sagas, dispatcher), reply);
            case InspectionQuery.StuckTransfers(InspectionQuery.Wanted wanted) ->
                surveys.add(new StuckSagas(false, wanted, wallMs, sagas, dispatcher), reply);
            case InspectionQuery.PendingAs(String operation) ->
                dispatcher.findPendingAs(
                        operation,
                        refs -> reply.accept(
                                Answer.ok(Reply.of(out -> out.list(refs, this::writePending))::writeReply)));
            default -> reply.accept(Answer.ok(answer(new Query.Inspect(query))::writeReply));
        }
    }

    void follow(Instruction instruction, Consumer<Answer> reply) {
        switch (instruction) {
            // These speak for all the shard's calls, so their callers sit the take-over out.
            case Instruction.OfRecovery _, Instruction.DateCalls _
            when !takeOver.isDone() ->
                reply.accept(new Answer.Moved(context.shard().id()));
            case Instruction.AdmitAhead ahead -> reply.accept(admitAhead(ahead.key(), ahead.order()));
            case Instruction.Cut cut -> {
                barrier.answer(cut.query(), reply);
                afterCut();
            }
            case Instruction.OfRecovery asked ->
                reply.accept(asked.query().answer(recovery, sagas, context.history(), context.feed()));
            case Instruction.Settle settle -> {
                takeOver.now(settle.asked().ref().sagaKey());
                settle.asked().carryOut(sagas, dispatcher, report -> {
                    Act act = settle.act();
                    if (act != null && settle.asked().isTakenIn(report)) {
                        leader.propose(ManualSettlement.filing(act, report));
                    }
                    reply.accept(Answer.ok(Reply.of(report)::writeReply));
                });
            }
            case Instruction.Brief(Briefing briefing) -> {
                dispatcher.briefings().take(briefing, calls.followsLostCluster(), ref -> takeOver.now(ref.sagaKey()));
                reply.accept(OK);
            }
            case Instruction.Refused(Briefing.Refusal refusal) -> {
                takeOver.now(refusal.ref().sagaKey());
                dispatcher.briefings().take(refusal, calls.followsLostCluster());
                reply.accept(OK);
            }
            // A recovery holds calls back from the dispatcher.
            case Instruction.DateCalls() ->
                reply.accept(
                        recovery == null
                                ? Answer.ok(out -> out.number(dispatcher.latestDateMs()))
                                : Answer.unavailable("the cluster was restored"));
            case Instruction.Trace(String key, String traceId) -> {
                context.meters().log().trace(key, traceId);
                reply.accept(OK);
            }
            case Instruction.Verify asked -> reply.accept(verify(asked));
        }
    }

    /** Only a ledger shard has a journal. */
    Answer verify(Instruction.Verify asked) {
        return Answer.ok(Verdict.NOT_FOUND::writeReply);
    }

    @Override
    public void carryOut(Effect.OnSagas effect) {
        switch (effect) {
            case Effect.CallOpened(GatewayCall call) -> opened(call);
            case Effect.CapturesOpened(Saga checkout) -> capturesOpened(checkout);
            case Effect.CallSettled(OperationRef ref) -> settled(ref);
            case Effect.CallOutdated(OperationRef ref) -> outdated(ref);
            case Effect.SagaChanged(Saga saga) -> changed(saga);
            case Effect.SagaRestated(String key) -> watches.restated(key);
            case Effect.EntriesQueued() -> queued();
        }
    }

    void queued() {}

    void capturesOpened(Saga checkout) {}

    void opened(GatewayCall call) {
        takeOver.opened(call.ref());
        calls.start(call);
    }

    /** For a capture that an earlier leader may have sent early. */
    void resumed(GatewayCall call) {
        takeOver.opened(call.ref());
        calls.resume(call);
    }

    private void outdated(OperationRef ref) {
        dispatcher.withdraw(ref);
        calls.outdated(ref);
    }

    private void settled(OperationRef ref) {
        dispatcher.settled(ref);
        calls.settled(ref);
    }

    void changed(Saga saga) {
        watches.changed(saga);
        if (saga.isFinal()) {
            takeOver.finished(saga);
            context.meters().finished(saga);
        }
        calls.changed(saga);
    }

    @Override
    public void committed(long waitedMs, long tookUs) {
        commits.add(waitedMs, (tookUs + 500) / 1000);
        tracer().roundCommitted(tookUs);
    }

    @Override
    public Tracer tracer() {
        return context.meters().tracer();
    }

    @Override
    public void tick() {
        watches.expire();
        barrier.tick();
        surveys.tick();
        // A recovery learns from the inherited calls which checkouts are in doubt.
        if (takeOver.isDone()) {
            calls.tick();
        }
    }

    @Override
    public void end() {
        ended = true;
        dispatcher.end(
                briefing -> tellSuccessor(new Instruction.Brief(briefing)),
                refusal -> tellSuccessor(new Instruction.Refused(refusal)),
                context.lastAnswers());
        admission.end();
        calls.end();
        watches.end();
        surveys.end();
    }

    private void tellSuccessor(Instruction news) {
        Reactor reactor = context.reactor();
        reactor.loop().execute(() -> reactor.router().read(context.shard().id(), news, 0, _ -> {}));
    }

    boolean hasEnded() {
        return ended;
    }
}

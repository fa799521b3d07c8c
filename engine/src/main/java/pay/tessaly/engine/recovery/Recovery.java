package pay.tessaly.engine.recovery;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.engine.gateway.Calls;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Restoration;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.part.EnclosingHistory;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OneStepSaga;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Verdict;

/**
 * Stands between a leader's sagas and its {@link CallDispatcher} in a restored cluster, and exists in no other. The
 * lost cluster may already have made any call that the restored state asks for, so none is sent before the gateway has
 * been searched. The calls of {@link DoubtedCheckouts} are ignored until their records are read, and all others are
 * {@link HeldCalls}.
 */
public final class Recovery implements Calls {
    private static final int MAX_DOUBTED = 5000;

    private final Reactor reactor;
    private final SagaStateMachine sagas;
    private final CallDispatcher dispatcher;
    private final Gateways gateways;
    private final SincePromotion sincePromotion;
    private final Searches searches;
    private final LostTransfers lostTransfers;
    private final HeldCalls held;
    private final @Nullable DoubtedCheckouts doubted;
    private final Leader leader;
    private @Nullable LostRuns lostRuns;

    /** Open checkouts that were saved as new since the resume. The gateway had no trace of them. */
    private final Set<String> untraced = new HashSet<>();

    private Recovery(
            Reactor reactor,
            Leader leader,
            SagaStateMachine sagas,
            CallDispatcher dispatcher,
            Gateways gateways,
            ShardFeed feed,
            EnclosingHistory history) {
        this.reactor = reactor;
        this.leader = leader;
        this.sagas = sagas;
        this.dispatcher = dispatcher;
        this.gateways = gateways;
        sincePromotion = new SincePromotion(reactor, gateways);
        searches = new Searches(reactor, leader, gateways, feed, sincePromotion);
        lostTransfers = new LostTransfers(reactor, leader, sagas, history, gateways, feed, searches, sincePromotion);
        held = new HeldCalls(reactor, leader, dispatcher, searches, lostTransfers, this::isOutdated);
        doubted = sagas instanceof Orchestrator shard
                ? new DoubtedCheckouts(
                        reactor, leader, shard, history, feed, searches, sincePromotion, call -> held.add(call, false))
                : null;
    }

    /**
     * A cluster is restored before it starts, so a leader that needs none now never will. A checkout shard keeps it after
     * the last stage, for the holds that nobody has asked about, and a ledger shard for the runs that are yet to be made again.
     */
    public static @Nullable Recovery ifNeeded(
            Reactor reactor,
            Leader leader,
            SagaStateMachine sagas,
            CallDispatcher dispatcher,
            Gateways gateways,
            ShardFeed feed,
            EnclosingHistory history) {
        boolean isNeeded = RecoveryStage.of(reactor.view().placement()) != RecoveryStage.LIVE
                || (sagas instanceof Orchestrator shard
                        ? shard.restoration().count() > 0
                        : RecoveryStage.hasOutwaited(reactor.view().placement()));
        return isNeeded ? new Recovery(reactor, leader, sagas, dispatcher, gateways, feed, history) : null;
    }

    /** @param askHome gives the home shard's answer, or null */
    public void searchForRuns(Ledger ledger, BiConsumer<FinanceQuery, Consumer<@Nullable Decoder>> askHome) {
        lostRuns = new LostRuns(reactor, leader, ledger, searches, sincePromotion, askHome);
    }

    /** @param then is told whether the status now covers every payout run and schedule that exists at this call */
    public void learnOfRuns(Consumer<Boolean> then) {
        if (lostRuns == null) {
            then.accept(true);
        } else {
            lostRuns.refresh(then);
        }
    }

    /** A refund that the gateway has paid is settled in the same command. */
    @Override
    public void start(GatewayCall call) {
        OperationRef ref = call.ref();
        if (HeldCalls.isTransfer(ref)) {
            if (!(sagaOf(ref) instanceof OneStepSaga transfer && transfer.step().isOpen())) {
                return;
            }
        } else if (!untraced.contains(ref.owner())) {
            if (isLookingUp(ref.owner())) {
                return;
            }
            if (isFirstCallOfUntraced(ref)) {
                untraced.add(ref.owner());
            }
        }
        if ((stage() == RecoveryStage.LIVE && !lostTransfers.mayBeForgotten(ref) && !mayRepeatHiddenCapture(ref))
                || (ref.kind() != Kind.PAYOUT && untraced.contains(ref.owner()))) {
            dispatcher.start(call);
        } else {
            held.add(call, false);
        }
    }

    private boolean mayRepeatHiddenCapture(OperationRef ref) {
        return ref.kind() == Kind.CAPTURE
                && sagaOf(ref) instanceof Checkout checkout
                && Restoration.mayHaveHiddenCapture(checkout);
    }

    private boolean isFirstCallOfUntraced(OperationRef ref) {
        return ref.kind() == Kind.AUTHORIZATION && ref.attempt() == 1 && stage() == RecoveryStage.SEARCHING;
    }

    @Override
    public void inherit(GatewayCall call) {
        if (HeldCalls.isTransfer(call.ref()) || !isLookingUp(call.ref().owner())) {
            held.add(call, true);
        }
    }

    @Override
    public boolean isLookingUp(String checkout) {
        return doubted != null && doubted.isLookingUp(checkout);
    }

    @Override
    public @Nullable Answer refusal(CheckoutCommand command) {
        Answer refusal = refusalByStage(command);
        return refusal == null && capturesWhatMayBeCanceled(command)
                ? Answer.ok(Verdict.HOLD_IN_DOUBT::writeReply)
                : refusal;
    }

    private boolean capturesWhatMayBeCanceled(CheckoutCommand command) {
        return switch (command) {
            case CheckoutCommand.CaptureLeg leg -> mayHaveLostCancel(leg.id(), hold -> hold.awaitsCallOn(leg.seller()));
            case CheckoutCommand.Signal(String id, CheckoutCommand.Action action) ->
                action == CheckoutCommand.Action.CAPTURE && mayHaveLostCancel(id, hold -> hold.perLeg() == null);
            default -> false;
        };
    }

    private boolean mayHaveLostCancel(String id, Predicate<Checkout> wouldBeCaptured) {
        return !Era.of(reactor.view().placement()).isEmpty()
                && sagas instanceof Orchestrator shard
                && shard.find(id) instanceof Checkout checkout
                && wouldBeCaptured.test(checkout)
                && shard.restoration().mayHaveLostCancel(checkout);
    }

    private @Nullable Answer refusalByStage(CheckoutCommand command) {
        return switch (command) {
            case CheckoutCommand.Submit submit
            when !stage().hasResumed() && sagas.find(submit.id()) == null ->
                Answer.unavailable("the cluster was restored, and new checkouts wait for `tpay recover --resume`");
            // After the finish, the holds of orders that nobody sent again are voided, so this order could no longer be
            // captured.
            case CheckoutCommand.OfRestore(RestorationCommand.Resubmit resent)
            when PayoutGate.isFinishAsked(reactor.view().newest()) && sagas.find(resent.subject()) == null ->
                Answer.ok(Verdict.ID_REUSED::writeReply);
            case CheckoutCommand.OfRestore(RestorationCommand.Resubmit resent)
            when doubted != null && doubted.count() > MAX_DOUBTED && sagas.find(resent.subject()) == null ->
                Answer.overloaded("the cluster was restored, and too many checkouts wait to be looked up");
            case CheckoutCommand.OfRestore(RestorationCommand.BookRefund refund) -> refusal(refund);
            case CheckoutCommand.OfRestore(RestorationCommand.RefundToSources refund)
            when isFunded(refund.subject()) -> refusalOfUntraced(refund.subject(), refund.asked());
            // The node that sent it still takes the cluster to be replaying. By the client's repeat it will have heard
            // of the resume.
            case CheckoutCommand.OfRestore(RestorationCommand.RefundAllToSources _)
            when stage().hasResumed() -> Answer.unavailable("the cluster has just resumed; send this again");
            case CheckoutCommand.OfRestore(RestorationCommand.RefundAllToSources refund) ->
                refusalOfUntraced(refund.subject(), refund.asked());
            case CheckoutCommand.RefundAll refund when isReplaying() -> refusalOfUntraced(refund.checkout(), refund);
            case CheckoutCommand.OfRestore(RestorationCommand.Confirm(String id)) -> refusalUnlessKnown(id);
            case CheckoutCommand.OfRestore _ -> refusalInStandby();
            case CheckoutCommand.Signal(String id, CheckoutCommand.Action action) ->
                refusal(
                        id,
                        checkout -> action == CheckoutCommand.Action.CAPTURE
                                && checkout.perLeg() == null
                                && checkout.awaitsCaptureRequest()
                                && checkout.order().needsCard());
            case CheckoutCommand.CaptureLeg leg ->
                refusal(
                        leg.id(),
                        checkout -> checkout.awaitsCallOn(leg.seller())
                                && checkout.order().needsCard(checkout.order().legOf(leg.seller())));
            case CheckoutCommand.CancelLeg leg -> refusalUnlessKnown(leg.id());
            case CheckoutCommand.Attempt asked -> refusalUnlessKnown(asked.id());
            default -> null;
        };
    }

    private @Nullable Answer refusalOfUntraced(String id, CheckoutCommand refund) {
        Answer inDoubt = refusalUnlessKnown(id);
        return inDoubt == null && isReplaying() && doubted != null && doubted.awaitsChargeback(id, refund)
                ? Answer.unavailable("the cluster was restored, and can't tell whether this was made before until the"
                        + " checkout's chargebacks are booked; send it again after `tpay recover`")
                : inDoubt;
    }

    private boolean isFunded(String id) {
        return sagas.find(id) instanceof Checkout checkout && checkout.order().hasFunding();
    }

    private @Nullable Answer refusal(RestorationCommand.BookRefund refund) {
        Answer inDoubt = refusalUnlessKnown(refund.subject());
        return inDoubt == null && doubted != null && doubted.awaitsRowOf(refund)
                ? Answer.unavailable("the cluster was restored, and can't yet tell whether this was made before")
                : inDoubt;
    }

    @Override
    public @Nullable Answer refusal(LedgerCommand.PayOut asked) {
        return isReplaying() && lostTransfers.mayLackReturn(asked)
                ? Answer.unavailable("the cluster was restored, and is finding out whether this payout came back")
                : null;
    }

    @Override
    public @Nullable Answer refusalUnlessKnown(String id) {
        return refusal(id, _ -> false);
    }

    /**
     * Until the resume, a capture that the gateway doesn't show is refused. The lost cluster may have canceled that
     * leg, and the client may have yet to send the cancel again. A capture that needs no card leaves no trace at the
     * gateway, so it can't be checked, and passes.
     */
    private @Nullable Answer refusal(String id, Predicate<Checkout> isNewCapture) {
        if (stage() == RecoveryStage.STANDBY) {
            return refusalInStandby();
        }
        if (isLookingUp(id)) {
            return Answer.unavailable("the cluster was restored, and is finding out what became of this checkout");
        }
        if (isReplaying() && sagas.find(id) instanceof Checkout checkout && isNewCapture.test(checkout)) {
            return Answer.ok(Verdict.ofUntraced(gateways.weakestProfile().promisesBounds())::writeReply);
        }
        return null;
    }

    private @Nullable Answer refusalInStandby() {
        return stage() == RecoveryStage.STANDBY || (doubted != null && doubted.awaitsBegin())
                ? Answer.unavailable("the cluster was restored, and waits for `tpay promote`")
                : null;
    }

    @Override
    public boolean isReplaying() {
        return stage() == RecoveryStage.REPLAYING;
    }

    @Override
    public void resume(GatewayCall call) {
        inherit(call);
    }

    @Override
    public boolean followsLostCluster() {
        return true;
    }

    HeldCalls held() {
        return held;
    }

    RecoveryStatus status(String afterKey) {
        List<GatewayCall> unsent = held.unsent().toList();
        return new RecoveryStatus(
                sincePromotion.ms(),
                unsent.size(),
                unsent.stream()
                        .map(call -> new RecoveryStatus.Unsent(call.ref(), call.currency(), call.amount()))
                        .filter(each -> each.key().compareTo(afterKey) > 0)
                        .limit(RecoveryStatus.MAX_LISTED)
                        .toList(),
                (doubted == null ? 0 : doubted.count())
                        + (lostRuns == null ? 0 : lostRuns.count())
                        + held.examiningCount()
                        + lostTransfers.count(),
                PayoutGate.isClosed(reactor.view().newest())
                        && (OldOperations.areUnread(reactor.view().newest()) || lostTransfers.isSearching()));
    }

    /** Null while the leader is still reading its breaks. */
    @Nullable
    List<Break> losses(int afterNumber, int limit) {
        return doubted == null ? null : doubted.losses(afterNumber, limit);
    }

    @Nullable
    String termsOf(Break loss) {
        return doubted == null ? "" : doubted.termsOf(loss);
    }

    @Override
    public void outdated(OperationRef ref) {
        held.withdrawIfOutdated(ref);
    }

    private boolean isOutdated(OperationRef ref) {
        Saga saga = sagaOf(ref);
        return saga != null && saga.isOutdated(ref);
    }

    private @Nullable Saga sagaOf(OperationRef ref) {
        return sagas.find(HeldCalls.isTransfer(ref) ? HeldCalls.keyOf(ref) : ref.owner());
    }

    @Override
    public void settled(OperationRef ref) {
        held.settled(ref);
    }

    @Override
    public void changed(Saga saga) {
        if (doubted != null) {
            doubted.changed(saga);
        }
        if (saga.isFinal()) {
            untraced.remove(saga.key());
        }
    }

    @Override
    public void tick() {
        sincePromotion.tick();
        searches.proceed();
        held.tick();
        lostTransfers.tick();
        if (doubted != null) {
            doubted.tick();
        }
        if (lostRuns != null) {
            lostRuns.tick();
        }
    }

    @Override
    public void end() {
        searches.end();
    }

    private RecoveryStage stage() {
        return RecoveryStage.of(reactor.view().placement());
    }
}

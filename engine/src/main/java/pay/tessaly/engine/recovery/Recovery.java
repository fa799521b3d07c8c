package pay.tessaly.engine.recovery;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.engine.gateway.Gateway;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LegTerms;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * Stands between a leader's sagas and its {@link CallDispatcher} in a restored cluster, and exists in no other. The lost cluster
 * may have made any call, so each is held here until the gateway has been searched. The dispatcher then gets it as one that
 * an earlier leader may have sent, under a key as old as the backup.
 */
public final class Recovery {
    private static final long SEARCH_AGAIN_MS = 5000;
    private static final int MAX_EXAMPLES = 100;
    private static final int MAX_HELD = 5000;

    private final Reactor reactor;
    private final Leader leader;
    private final CallDispatcher dispatcher;
    private final Searches searches;
    private final long backupAtMs;
    private final Map<OperationRef, GatewayCall> held = new LinkedHashMap<>();

    /** Held calls that an earlier leader of this cluster may have sent too. */
    private final Set<OperationRef> inherited = new HashSet<>();

    /** Held refunds and payouts that the lost cluster never made, and no longer can. */
    private final Set<OperationRef> provedUnsent = new HashSet<>();

    /** Open checkouts that had no authorization at the gateway, and so nothing else either. */
    private final Set<String> provedNew = new HashSet<>();

    /** Open checkouts with a call that the lost cluster never got an outcome for. */
    private final Set<String> provedUnfinished = new HashSet<>();

    private final Set<String> searchingForCaptures = new HashSet<>();

    private Recovery(Reactor reactor, Leader leader, CallDispatcher dispatcher, Gateway gateway) {
        this.reactor = reactor;
        this.leader = leader;
        this.dispatcher = dispatcher;
        searches = new Searches(reactor, leader, gateway);
        backupAtMs = RecoveryStage.backupAtMs(reactor.view().placement());
    }

    /** A cluster is restored before it starts, so a leader that needs none now never will. */
    public static @Nullable Recovery ifNeeded(
            Reactor reactor, Leader leader, CallDispatcher dispatcher, Gateway gateway) {
        return RecoveryStage.of(reactor.view().placement()) == RecoveryStage.LIVE
                ? null
                : new Recovery(reactor, leader, dispatcher, gateway);
    }

    /** Takes on a call that has just been committed. */
    public void start(GatewayCall call) {
        if (stage() == RecoveryStage.LIVE || provedNew.contains(call.ref().owner())) {
            dispatcher.start(call);
        } else {
            if (call.ref().kind() == Kind.REFUND || call.ref().kind() == Kind.PAYOUT) {
                dispatcher.briefings().holdUnsent(call.ref());
            }
            hold(call, dispatcher::start);
        }
    }

    /** Takes on a call that was open when this leader began. */
    public void inherit(GatewayCall call) {
        inherited.add(call.ref());
        hold(call, this::handOver);
    }

    /** @param ifNew takes an authorization that the gateway doesn't have */
    private void hold(GatewayCall call, Consumer<GatewayCall> ifNew) {
        OperationRef ref = call.ref();
        held.put(ref, call);
        switch (ref.kind()) {
            case AUTHORIZATION ->
                search(call, ref, result -> {
                    noteIfUnfinished(ref, result);
                    if (!result.isFound()) {
                        provedNew.add(ref.owner());
                    }
                    release(call, result.isFound() ? this::handOver : ifNew);
                });
            case CAPTURE ->
                searchForUndoing(
                        call,
                        List.of(
                                new OperationRef(Kind.VOID, ref.owner(), "", 1),
                                new OperationRef(Kind.REVERSAL, ref.owner(), ref.part(), 1)));
            case VOID, REVERSAL -> {
                // The dispatcher's own search is enough for these, so this one only waits for the promotion.
                if (stage() == RecoveryStage.STANDBY) {
                    search(call, ref, _ -> release(call, this::handOver));
                } else {
                    release(call, this::handOver);
                }
            }
            case REFUND, PAYOUT -> searchForTransfer(call);
        }
    }

    /** Completing a checkout that had been undone would credit its sellers with refunded money. */
    private void searchForUndoing(GatewayCall capture, List<OperationRef> signs) {
        if (signs.isEmpty()) {
            search(capture, capture.ref(), result -> {
                if (!capture.isPerLeg()) {
                    noteIfUnfinished(capture.ref(), result);
                }
                release(capture, this::handOver);
            });
            return;
        }
        search(capture, signs.getFirst(), result -> {
            if (result.isFound() && !result.reason().equals(PerLeg.LEGS_ENDED)) {
                leader.propose(new CheckoutCommand.Undo(capture.ref().owner(), reasonNamed(result.reason())));
            }
            searchForUndoing(capture, result.isFound() ? List.of() : signs.subList(1, signs.size()));
        });
    }

    /** One that was open in the backup may have failed since, and been made under another id. Only an operator knows. */
    private void searchForTransfer(GatewayCall call) {
        search(call, call.ref(), result -> {
            if (result.isFound() || stage() != RecoveryStage.REPLAYING) {
                release(call, this::handOver);
                return;
            }
            if (result.isFinal()) {
                provedUnsent.add(call.ref());
            }
            leader.later(SEARCH_AGAIN_MS, () -> searchForTransfer(call));
        });
    }

    private void search(GatewayCall call, OperationRef wanted, Consumer<Searches.Result> then) {
        searches.find(wanted, () -> held.containsKey(call.ref()), then);
    }

    private void noteIfUnfinished(OperationRef ref, Searches.Result result) {
        if (!(result.gatewayResult() instanceof GatewayResult.Decided)) {
            provedUnfinished.add(ref.owner());
        }
    }

    private void release(GatewayCall call, Consumer<GatewayCall> to) {
        to.accept(call);
        settled(call.ref());
    }

    /** The lost cluster can't have used a key before both the intent and the backup. */
    private void handOver(GatewayCall call) {
        Consumer<GatewayCall> takeOver =
                inherited.contains(call.ref()) ? dispatcher::inherit : dispatcher::inheritFromLostCluster;
        takeOver.accept(new GatewayCall(
                call.ref(),
                Math.min(call.sinceMs(), backupAtMs),
                call.amount(),
                call.currency(),
                call.subject(),
                call.reason()));
    }

    /** The first release gave the gateway no reason. */
    private static Checkout.Reason reasonNamed(String name) {
        return Arrays.stream(Checkout.Reason.values())
                .filter(reason ->
                        reason != Checkout.Reason.NONE && Json.name(reason).equals(name))
                .findFirst()
                .orElse(Checkout.Reason.CANCELED);
    }

    /**
     * Whether the checkout may have completed after the backup, in which case it is being looked up and must not be
     * given up. Its goods are shipped, and if it has been refunded since, the gateway would decline its reversal for ever.
     */
    public boolean isLookingUp(Checkout checkout) {
        if (stage() == RecoveryStage.LIVE || provedUnfinished.contains(checkout.key())) {
            return false;
        }
        if (checkout.phase() == Checkout.Phase.HELD
                && checkout.awaitsCaptureRequest()
                && searchingForCaptures.add(checkout.key())) {
            searchForCaptures(checkout.key(), checkout.waitingLegs(), true);
        }
        if (checkout.awaitsShopper() && searchingForCaptures.add(checkout.key())) {
            searchForCaptures(checkout.key(), checkout.order().legs(), true);
        }
        return checkout.phase().isUndecided();
    }

    /**
     * Whether a hold that is to be captured whole is first being searched for legs that were captured alone. Capturing all of
     * such a one would charge for legs that were dropped, or refund those that shipped. One empty search is not enough,
     * since a leg's capture may still be on its way to the gateway, or not show yet.
     */
    private boolean isLookingForLegs(Checkout checkout) {
        String id = checkout.key();
        if (stage() == RecoveryStage.LIVE
                || !dispatcher.level().atLeast(FeatureLevel.V0_3)
                || !checkout.awaitsCaptureRequest()
                || provedNew.contains(id)
                || provedUnfinished.contains(id)) {
            return false;
        }
        if (searchingForCaptures.add(id)) {
            searchForCaptures(id, checkout.waitingLegs(), true);
        }
        return true;
    }

    /** A manual checkout has no open call to find this out by. A capture shows what its client had asked for. */
    private void searchForCaptures(String checkout, List<Order.Leg> legs, boolean absentForGood) {
        OperationRef capture =
                new OperationRef(Kind.CAPTURE, checkout, legs.getFirst().seller(), 1);
        searches.find(capture, () -> searchingForCaptures.contains(checkout), result -> {
            if (!result.isFound() && legs.size() > 1) {
                searchForCaptures(checkout, legs.subList(1, legs.size()), absentForGood && result.isFinal());
                return;
            }
            searchingForCaptures.remove(checkout);
            if (result.isFound()) {
                askAgain(capture, LegTerms.ofLabel(result.reason()));
                return;
            }
            if (absentForGood && result.isFinal()) {
                provedUnfinished.add(checkout);
            }
        });
    }

    /** @param terms null if the whole checkout was captured. If its legs end alone by now, only the second command counts */
    private void askAgain(OperationRef capture, @Nullable LegTerms terms) {
        if (dispatcher.level().atLeast(FeatureLevel.V0_3)) {
            leader.propose(new CheckoutCommand.PassedInTime(capture.owner()));
        }
        if (terms == null) {
            leader.propose(new CheckoutCommand.Signal(capture.owner(), CheckoutCommand.Action.CAPTURE));
        }
        if (dispatcher.level().atLeast(FeatureLevel.V0_3)) {
            leader.propose(new CheckoutCommand.CaptureLeg(
                    capture.owner(), capture.part(), terms == null ? LegTerms.WHOLE : terms));
        }
    }

    /** Fails the chosen refunds and payouts, as far as it is proved that they were never made. Returns how many. */
    int failUnsent(Predicate<OperationRef> chosen) {
        List<OperationRef> failing = provedUnsent.stream().filter(chosen).toList();
        for (OperationRef ref : failing) {
            settled(ref);
            leader.propose(Command.settle(new Outcome(ref, Outcome.Result.DECLINED, "")));
        }
        return failing.size();
    }

    /** Why a client's command must wait, or null. */
    public @Nullable Answer refusal(CheckoutCommand command, SagaStateMachine book) {
        if (command instanceof CheckoutCommand.Submit submit
                && held.size() > MAX_HELD
                && book.find(submit.id()) == null) {
            return Answer.overloaded("the cluster was restored, and too many calls wait for a search of the gateway");
        }
        return switch (command) {
            case CheckoutCommand.Signal(String id, CheckoutCommand.Action action) ->
                refusal(
                        book.find(id),
                        checkout -> checkout.perLeg() == null
                                && (action == CheckoutCommand.Action.CANCEL
                                        ? isLookingUp(checkout)
                                        : isLookingForLegs(checkout)));
            case CheckoutCommand.CancelLeg(String id, String seller) ->
                refusal(book.find(id), checkout -> checkout.awaitsCallOn(seller) && isLookingUp(checkout));
            case CheckoutCommand.CaptureLeg _ -> refusal(null, _ -> false);
            default -> null;
        };
    }

    /** @param mustWait whether the call might contradict what the lost cluster did with the checkout */
    private @Nullable Answer refusal(@Nullable Saga saga, Predicate<Checkout> mustWait) {
        if (stage() == RecoveryStage.STANDBY) {
            return Answer.unavailable("the cluster was restored, and waits for `tpay promote`");
        }
        return saga instanceof Checkout checkout && mustWait.test(checkout)
                ? Answer.unavailable("the cluster was restored, and is finding out what became of this checkout")
                : null;
    }

    /** Whether refunds and payouts that the gateway has shown get past the pause. None can be sent meanwhile. */
    public boolean isReplaying() {
        return stage() == RecoveryStage.REPLAYING;
    }

    RecoveryStatus status() {
        List<RecoveryStatus.Unsent> unsent = held.values().stream()
                .filter(call -> call.ref().kind() == Kind.REFUND || call.ref().kind() == Kind.PAYOUT)
                .map(call -> new RecoveryStatus.Unsent(call.ref(), call.currency(), call.amount()))
                .toList();
        return new RecoveryStatus(
                searches.sincePromotionMs(), unsent.size(), unsent.subList(0, Math.min(unsent.size(), MAX_EXAMPLES)));
    }

    public void settled(OperationRef ref) {
        held.remove(ref);
        inherited.remove(ref);
        provedUnsent.remove(ref);
    }

    public void finished(String sagaKey) {
        provedUnfinished.remove(sagaKey);
        provedNew.remove(sagaKey);
        searchingForCaptures.remove(sagaKey);
    }

    public void tick() {
        searches.proceed();
    }

    public void end() {
        searches.end();
    }

    private RecoveryStage stage() {
        return RecoveryStage.of(reactor.view().placement());
    }
}

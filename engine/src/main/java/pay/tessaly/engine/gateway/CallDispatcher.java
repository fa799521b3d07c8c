package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.admission.LostCommits;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SpoiledKeys;

/** Makes the gateway calls of one shard, for as long as one replica leads it. */
public final class CallDispatcher {
    /** Inherited calls are mostly under way already, so they are spread out to let their answers come first. */
    private static final long TAKE_OVER_SPREAD_MS = 1000;

    /** A leader that was deposed early has most likely died with its answers, so then they are spread only to spare this node. */
    private static final long EARLY_TAKE_OVER_SPREAD_MS = 300;

    /** A refund or payout first leaves a {@link Briefing} this long to arrive, since a copy would start its proof again. */
    private static final long BRIEFING_MS = 500;

    /** Of a large backlog, one call starts in this time. Else it would all queue in the node's connections, and time out there. */
    private static final long INHERITED_EVERY_US = 50;

    private final Gateways gateways;
    private final Loop loop;
    private final Leader leader;
    private final Consumer<Command> toNextLeader;
    private final CallTable open = new CallTable(this);
    private final Encoder scratch = new Encoder();
    private final Slices slices;
    private final Pauses pauses;
    private final LeaseWaiters leaseWaiters;
    private final CallGate gate;
    private final SwitchWitness switchWitness;
    private final ShardFeed feed;
    private final KeyAges keyAges;
    private final List<SearchCanary> canaries = new ArrayList<>();
    private final Briefings briefings;
    private final LongProofs longProofs;
    private final Supplier<FeatureLevel> level;

    /** By checkout. A void's next attempt opens before its last is settled, so for a moment there are two. */
    private final Map<String, Integer> openVoids = new HashMap<>();

    /** Those that it has started while an earlier leader's lease may run. That leader knows nothing of them. */
    private final Set<String> ownCheckouts = new HashSet<>();

    private final Set<InFlightCall> runPayoutsAwaitingOperator = new HashSet<>();
    private final CaptureGatherer gatherer;
    private BiConsumer<InFlightCall, String> onFirstHold = (_, _) -> {};
    private StrayCallbacks onStrayAuthorization = (_, _, _) -> {};
    private Consumer<Outcome> onHoldShown = _ -> {};
    private Consumer<String> onPossibleTwin = _ -> {};
    private @Nullable InFlightCall newest;
    private @Nullable GatewayCall newestUnpacked;
    private long latestDateMs;
    private long nextInheritedUs = Long.MIN_VALUE;
    private boolean ended;

    public CallDispatcher(
            Gateways gateways,
            ShardFeed feed,
            KeyAges keyAges,
            Loop loop,
            Leader leader,
            Supplier<FeatureLevel> level,
            SpoiledKeys spoiled,
            Function<String, @Nullable Saga> sagas,
            Consumer<Command> toNextLeader) {
        pauses = new Pauses(loop);
        slices = new Slices(loop, leader::later);
        gatherer = new CaptureGatherer(open, slices, this::commit);
        leaseWaiters = new LeaseWaiters(leader, slices, this::isInDoubt, call -> call.scheduler.enqueue(call));
        gate = new CallGate(leader.gate());
        switchWitness = new SwitchWitness(
                leader,
                feed,
                id -> sagas.apply(id) instanceof Checkout checkout
                        && checkout.order().manualCapture());
        briefings = new Briefings(this, leader);
        this.feed = feed;
        this.keyAges = keyAges;

        longProofs = new LongProofs(spoiled, sagas, level, leader, loop);
        this.level = level;
        this.gateways = gateways;
        this.loop = loop;
        this.leader = leader;
        this.toNextLeader = toNextLeader;
    }

    /** Takes on a call that has just been committed. */
    public void start(GatewayCall call) {
        if (call.ref().kind() == OperationRef.Kind.AUTHORIZATION
                && call.ref().attempt() == 1
                && leader.earlierLeaseLeftMs() > 0) {
            ownCheckouts.add(call.ref().owner());
        }
        if (call.isBarred()) {
            resume(call);
        } else {
            int attemptsBefore = call.ref().attempt() - 1;
            long delayMs = attemptsBefore == 0 ? 0 : RetrySchedule.pauseMs(attemptsBefore - 1, loop.random());
            InFlightCall unused = addUnused(call);
            unused.isShortOfTime = followsOutwaitedKey(call.ref());
            switchWitness.opened(call, unused.scheduler.place());
            gate.start(unused, call.ref(), delayMs);
        }
    }

    /** The last attempt can still be found, since the next one opens before that is settled. */
    private boolean followsOutwaitedKey(OperationRef ref) {
        if (ref.kind() != OperationRef.Kind.AUTHORIZATION || ref.attempt() == 1) {
            return false;
        }
        InFlightCall last = find(new OperationRef(ref.kind(), ref.owner(), ref.part(), ref.attempt() - 1));
        return last != null && last.wasOutwaited();
    }

    /** Starts a call that this leader opened and held back. The next leader must no longer hear that it is unsent. */
    public void startHeld(GatewayCall call) {
        briefings.settled(call.ref());
        start(call);
    }

    void startEarlyCapture(GatewayCall call) {
        gate.startEarlyCapture(addUnused(call));
    }

    private InFlightCall addUnused(GatewayCall call) {
        InFlightCall inFlightCall = add(call, CallSafety.Origin.NOBODY, 0);
        if (!call.isPerLeg()) {
            gatherer.opened(inFlightCall, call.ref());
        }
        return inFlightCall;
    }

    /** Takes on a capture that has just been committed, but may have been sent early. */
    public void resume(GatewayCall call) {
        gate.start(
                add(call, CallSafety.Origin.EARLIER_LEADER, gateways.of(call).mostAgeMs(call.sinceMs())),
                call.ref(),
                0);
    }

    /** @param listener gets each checkout whose authorization may have run twice, as its outcome is proposed or its call ends */
    void onPossibleTwin(Consumer<String> listener) {
        onPossibleTwin = listener;
    }

    void onFirstHold(BiConsumer<InFlightCall, String> listener) {
        onFirstHold = listener;
    }

    /** The gateway has answered this leader's own authorization with a hold, which is being committed. */
    void firstHold(InFlightCall authorization, String hold) {
        onFirstHold.accept(authorization, hold);
    }

    /** Takes on a call that an earlier leader may have sent. */
    public void inherit(GatewayCall call) {
        takeOver(call, CallSafety.Origin.EARLIER_LEADER);
    }

    /** Takes on a call that the lost cluster of a restore may have sent. */
    public void inheritFromLostCluster(GatewayCall call) {
        takeOver(call, CallSafety.Origin.LOST_CLUSTER);
    }

    /** The same, once all that it made of this kind is in the feed or on an operator's list. So only a look-up is still owed. */
    public void inheritAccountedFor(GatewayCall call) {
        takeOver(call.since(loop.wallMs()), CallSafety.Origin.ACCOUNTED_FOR);
    }

    /** Whether it could pay twice, and its key is too old to be sent again. */
    public boolean hasLapsedKey(GatewayCall call) {
        GatewayScheduler gateway = gateways.of(call);
        GatewayProfile profile = gateway.gateway().profile();
        return profile.canPayTwice(call.ref().kind(), longProofs.fitsTwice(call.ref(), profile))
                && gateway.mayForgetKeyOf(call.sinceMs());
    }

    private void takeOver(GatewayCall call, CallSafety.Origin origin) {
        InFlightCall inFlightCall = add(call, origin, gateways.of(call).mostAgeMs(call.sinceMs()));
        briefings.takenOver(inFlightCall, call.ref());
        long fencedMs = leader.earlierLeaseLeftMs();
        long leastMs = Math.max(fencedMs, Priority.of(call.ref().kind()).isTransfer() ? BRIEFING_MS : 1);
        long spreadMs = fencedMs > 0 ? EARLY_TAKE_OVER_SPREAD_MS : TAKE_OVER_SPREAD_MS;
        long nowUs = loop.nowUs();
        nextInheritedUs = Math.max(nextInheritedUs, nowUs) + INHERITED_EVERY_US;
        long pacedMs = (nextInheritedUs - nowUs) / 1000;
        gate.start(
                inFlightCall,
                call.ref(),
                leastMs + Math.max(pacedMs, loop.random().nextLong(spreadMs)));
    }

    /** The latest date on any call that it has taken on. */
    public long latestDateMs() {
        return latestDateMs;
    }

    /** A time of the steady clock before which this cluster hadn't used the key. A capture may have left early, so it is as old as its order. */
    OptionalLong unusedUntilMs(GatewayCall call) {
        if (call.ref().kind() != OperationRef.Kind.CAPTURE) {
            return keyAges.openedAfterMs(call.sinceMs());
        }
        return longProofs.sagas().apply(call.ref().owner()) instanceof Checkout checkout
                ? keyAges.openedAfterMs(Math.min(call.sinceMs(), checkout.createdAtMs()))
                : OptionalLong.empty();
    }

    public Briefings briefings() {
        return briefings;
    }

    private InFlightCall add(GatewayCall call, CallSafety.Origin origin, long ageMs) {
        InFlightCall inFlightCall = new InFlightCall(this, call, origin, ageMs);
        latestDateMs = Math.max(latestDateMs, call.sinceMs());
        open.add(call.ref(), inFlightCall);
        newest = inFlightCall;
        newestUnpacked = call;
        if (call.ref().kind() == OperationRef.Kind.VOID) {
            openVoids.merge(call.ref().owner(), 1, Integer::sum);
        }
        return inFlightCall;
    }

    /** Saves decoding the newest call, since nearly every call is sent before the next one opens. */
    @SuppressWarnings("ReferenceEquality")
    GatewayCall unpack(InFlightCall call) {
        return call == newest && newestUnpacked != null ? newestUnpacked : call.call();
    }

    /**
     * A restored cluster knows that a checkout was being undone by its void, or by the first attempt at a reversal. So a later
     * attempt waits for the void.
     */
    boolean waitsForVoid(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.REVERSAL && ref.attempt() > 1 && openVoids.containsKey(ref.owner());
    }

    /** The call's outcome is committed. It may have come by a callback. */
    public void settled(OperationRef ref) {
        briefings.settled(ref);
        InFlightCall inFlightCall = open.find(ref);
        if (inFlightCall != null) {
            if (inFlightCall.proposed == null) {
                // It has ended by a challenge, or by an earlier leader's word.
                noteTwin(inFlightCall);
            }
            if (ref.kind() == OperationRef.Kind.VOID) {
                openVoids.computeIfPresent(ref.owner(), (_, count) -> count == 1 ? null : count - 1);
            }
            if (ref.kind() == OperationRef.Kind.PAYOUT) {
                runPayoutsAwaitingOperator.remove(inFlightCall);
            }
            gatherer.release(inFlightCall);
            open.remove(inFlightCall);
            inFlightCall.end(true);
            if (!inFlightCall.earlyCaptures.isEmpty()) {
                // They didn't open, so the checkout is being undone, and will look for them after its void.
                inFlightCall.earlyCaptures.forEach(this::settled);
            }
        }
    }

    /**
     * Gives up a call whose amount is out of date, at once if it has never been sent. It then ends here before its key is declared
     * dead, and that entry is applied, if ever, before a later leader takes the call on.
     */
    public void withdraw(OperationRef ref) {
        InFlightCall inFlightCall = find(ref);
        if (inFlightCall != null && inFlightCall.isUntouched()) {
            inFlightCall.end(false);
            leader.propose(Command.settle(new Outcome(ref, Outcome.Result.KEY_DEAD, "")));
        } else if (inFlightCall != null) {
            overtakeCopy(inFlightCall);
            inFlightCall.hurry();
        }
    }

    /** Bars a copy that is on its way, if the gateway can. What it made is found out as usual. */
    private void overtakeCopy(InFlightCall call) {
        Gateway gateway = call.scheduler.gateway();
        if (call.isSending() && mayMake(call) && gateway.profile().has(GatewayProfile.Feature.CLOSES_KEYS)) {
            long askedMs = loop.nowMs();
            gateway.closeKey(call.call(), (answer, _) -> call.scheduler.observeUnqueued(answer, askedMs));
        }
    }

    @Nullable
    InFlightCall find(OperationRef ref) {
        return open.find(ref);
    }

    void awaitsOperator(InFlightCall call) {
        if (call.isOfRun()) {
            runPayoutsAwaitingOperator.add(call);
        }
    }

    public int runPayoutsAwaitingOperator() {
        return runPayoutsAwaitingOperator.size();
    }

    /** Those whose outcome isn't known yet. It may leave out one whose first copy is under way and in time, unless its gateway is ailing. */
    void forEachOpenAuthorization(Predicate<GatewayScheduler> isAiling, Consumer<InFlightCall> action, Runnable then) {
        slices.forEach(
                open.keys()
                        .intStream()
                        .filter(key -> PackedCall.kindOf(key) == OperationRef.Kind.AUTHORIZATION)
                        .iterator(),
                (Integer key) -> open.withKey(key, isAiling).stream()
                        .filter(each -> each.proposed == null && !each.isOver())
                        .forEach(action),
                then);
    }

    public boolean needsOperator(Saga saga) {
        boolean[] needs = {false};
        saga.forEachOpenCall(call ->
                needs[0] |= open.isAwakeAnd(call.ref(), each -> each.progress().needsOperator()));
        return needs[0];
    }

    /** Only the leader knows the gateway's id of an operation that is pending. */
    public void findPendingAs(String operation, Consumer<List<OperationRef>> then) {
        Set<OperationRef> found = new LinkedHashSet<>();
        slices.forEach(
                open.keys().iterator(),
                (Integer key) -> open.awakeWithKey(key)
                        .filter(each -> each.isPendingAs(operation))
                        .forEach(each -> found.add(each.ref())),
                () -> then.accept(List.copyOf(found)));
    }

    /** One for each of the saga's open calls. */
    public List<CallProgress> progress(Saga saga) {
        List<CallProgress> calls = new ArrayList<>();
        saga.forEachOpenCall(call -> {
            InFlightCall inFlightCall = find(call.ref());
            if (inFlightCall != null) {
                calls.add(inFlightCall.progress());
            }
        });
        return calls;
    }

    /** Ends an open call's pause, if it is in one. */
    public void hurry(OperationRef ref) {
        Optional.ofNullable(find(ref)).ifPresent(InFlightCall::hurry);
    }

    /**
     * Takes an outcome that an earlier leader passed on, if it is a success that can wait for its siblings'. It may then be
     * acknowledged unsaved, since a new leader would ask the gateway again.
     */
    public boolean gather(Outcome outcome) {
        InFlightCall inFlightCall = find(outcome.ref());
        return inFlightCall != null && gatherer.take(inFlightCall, outcome);
    }

    /** Takes a callback's outcome, and returns true, if its operation is that of an open call. It waits for no sibling, since the callback's answer waits for it. */
    public boolean calledBack(Outcome outcome, long fingerprint, GatewaySet signers) {
        InFlightCall inFlightCall = find(outcome.ref());
        if (inFlightCall == null) {
            if (outcome.ref().kind() == OperationRef.Kind.AUTHORIZATION) {
                onStrayAuthorization.calledBack(outcome, fingerprint, signers);
            }
            return false;
        }
        if (signers.has(inFlightCall.scheduler.place()) && inFlightCall.isOwn(outcome.operation(), fingerprint)) {
            inFlightCall.decide(outcome);
            gatherer.releaseAll(inFlightCall);
            return true;
        }
        inFlightCall.scheduler.mismatchedCallback(outcome.ref());
        return false;
    }

    /**
     * Commits an outcome. A gateway's decision stays true, so one that comes after this replica has stopped leading is
     * passed on to the next leader. A proof that a key is dead isn't, since that leader may have sent the key again.
     */
    void report(InFlightCall inFlightCall, Outcome outcome) {
        if (inFlightCall.kind == OperationRef.Kind.AUTHORIZATION && inFlightCall.proposed == null) {
            inFlightCall.proposed = outcome;
            noteTwin(inFlightCall);
        }
        if (!gatherer.take(inFlightCall, outcome) && (ended || !inFlightCall.isOver())) {
            gatherer.release(inFlightCall);
            commit(Command.settle(outcome.readableAt(level())));
        }
    }

    private void noteTwin(InFlightCall inFlightCall) {
        if (inFlightCall.kind == OperationRef.Kind.AUTHORIZATION && inFlightCall.mayHaveRunTwice()) {
            onPossibleTwin.accept(inFlightCall.owner());
        }
    }

    void commit(Command command) {
        if (ended) {
            toNextLeader.accept(command);
        } else {
            leader.propose(command);
        }
    }

    /** An authorization's call ends when this commits. Like a decision, it is passed on after the term as leader. */
    void challenged(InFlightCall inFlightCall, GatewayResult.Pending pending) {
        if (ended || !inFlightCall.isOver()) {
            commit(new CheckoutCommand.Challenged(inFlightCall.ref(), pending.operation(), pending.actionUrl()));
        }
    }

    /** Takes the callbacks about authorizations that have no open call. */
    @FunctionalInterface
    interface StrayCallbacks {
        void calledBack(Outcome outcome, long fingerprint, GatewaySet signers);
    }

    void onStrayAuthorization(StrayCallbacks listener) {
        onStrayAuthorization = listener;
    }

    void onHoldShown(Consumer<Outcome> listener) {
        onHoldShown = listener;
    }

    /** Takes a callback's outcome, which may show a spare hold. */
    public void noticeHold(Outcome outcome) {
        if (outcome.ref().kind() == OperationRef.Kind.AUTHORIZATION && outcome.result() == Outcome.Result.SUCCEEDED) {
            onHoldShown.accept(outcome);
        }
    }

    /**
     * @param toSuccessor gets what the next leader should know
     * @param refusals gets those among the last answers, as they come
     * @param lastAnswers counts those answers until they have come
     */
    public void end(Consumer<Briefing> toSuccessor, Consumer<Briefing.Refusal> refusals, AtomicInteger lastAnswers) {
        ended = true;
        briefings.begin(refusals, lastAnswers);
        new Slices(loop)
                .forEach(
                        open.keys().iterator(),
                        (Integer key) -> open.withKey(key, _ -> true).forEach(this::leave),
                        () -> {
                            open.clear();
                            briefings.give(toSuccessor);
                        });
    }

    boolean hasEnded() {
        return ended;
    }

    /** Gives a call up after the term as leader. A second time does nothing. */
    void leave(InFlightCall inFlightCall) {
        briefings.include(inFlightCall);
        gatherer.releaseAll(inFlightCall);
        inFlightCall.end(false);
    }

    /** For work that ends with the term as leader. */
    public Slices slices() {
        return slices;
    }

    /** The shard's. */
    public FeatureLevel level() {
        return level.get();
    }

    Gateways gateways() {
        return gateways;
    }

    CaptureGatherer gatherer() {
        return gatherer;
    }

    /** Whether this replica is sure that it still leads, and that no earlier leader calls any more. */
    boolean mayCall() {
        return !ended && leader.holdsLease();
    }

    /** The same, for this call alone. */
    boolean mayMake(InFlightCall call) {
        return !isInDoubt(call)
                && (leader.holdsLease()
                        || (leader.holdsLeaseForNewWork()
                                && ownCheckouts.contains(call.ref().owner())));
    }

    private boolean isInDoubt(InFlightCall call) {
        return LostCommits.holdUp(leader, level(), unpack(call).ref().owner());
    }

    LongProofs longProofs() {
        return longProofs;
    }

    SearchCanary canariesAt(GatewayScheduler scheduler) {
        while (canaries.size() <= scheduler.place()) {
            canaries.add(new SearchCanary(gateways.at(canaries.size()).gateway()));
        }
        return canaries.get(scheduler.place());
    }

    public ShardFeed feed() {
        return feed;
    }

    public AbsenceProof absenceProof(GatewayCall call) {
        return new AbsenceProof(this, call.ref(), gateways.of(call));
    }

    LeaseWaiters leaseWaiters() {
        return leaseWaiters;
    }

    Pauses pauses() {
        return pauses;
    }

    Encoder scratch() {
        return scratch;
    }

    RestingCalls restingAt(GatewayScheduler scheduler) {
        return open.restingAt(scheduler);
    }

    Loop loop() {
        return loop;
    }

    Leader leader() {
        return leader;
    }
}

package pay.tessaly.engine.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Text;
import pay.tessaly.engine.admission.CallCounts;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.engine.gateway.CallInDoubt.Next;
import pay.tessaly.engine.gateway.CallProgress.Activity;
import pay.tessaly.engine.gateway.CallProgress.Doubt;
import pay.tessaly.engine.metrics.Meters.CallResult;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * Drives one gateway call to its outcome: it makes the requests and paces them. A call's first copy is always safe to
 * send, and if that shows no operation, a {@link CallInDoubt} chooses what follows.
 */
final class InFlightCall extends PackedCall {
    private final CallDispatcher dispatcher;

    final CallSafety.Origin origin;

    /** That of its gateway. */
    final GatewayScheduler scheduler;

    /** An authorization's, from when they are sent until they open. */
    List<OperationRef> earlyCaptures = List.of();

    /** An authorization's first outcome to be proposed, which is the one that counts. */
    @Nullable
    Outcome proposed;

    /** Whether its success waits for its siblings': see {@link CaptureGatherer}. */
    boolean isGathered;

    /** The gateway's id of such a success. */
    @Nullable
    Text success;

    /**
     * Another part may hold a reference to this object. So it never becomes one of the {@link RestingCalls}, which
     * would wake it as a new object.
     */
    boolean staysAwake;

    /** An authorization whose last key was {@linkplain #wasOutwaited outwaited}, which leaves it no time for a long timeout. */
    boolean isShortOfTime;

    /** Its link in the {@link CallTable}. */
    @Nullable
    InFlightCall nextOfKey;

    CallCounts.State state = CallCounts.State.ACTIVE;

    /** Null until something has gone wrong, unless another may have used the key. */
    private @Nullable CallInDoubt doubt;

    /** A reversal's decline, which is reported after one more search. */
    private @Nullable Outcome decline;

    private @Nullable String pending;
    private int pendingAnswers;
    private int pauses;
    private boolean unknown;

    /** The gateway has shown its operation. */
    private boolean shown;

    private boolean idWasTooLong;
    private boolean over;

    private Activity activity = Activity.QUEUED;
    private @Nullable CallResult lastResult;
    private int requests;
    private long pauseEndMs;

    /** When the latest request was made. Only the first copy can be under way beside it, once that has timed out. */
    private long askedMs;

    private long firstAskedMs;

    /** @param ageMs at least as long as has passed since another could first use the key */
    InFlightCall(CallDispatcher dispatcher, GatewayCall call, CallSafety.Origin origin, long ageMs) {
        this(dispatcher, dispatcher.gateways().of(call), PackedCall.of(call, dispatcher.scratch()), origin);
        if (origin != CallSafety.Origin.NOBODY) {
            doubt = CallInDoubt.inherited(this, dispatcher, call, ageMs);
            pendingAnswers = dispatcher.longProofs().isWithBank(call) ? PollSchedule.WITH_BANK : 0;
        }
        scheduler.opened(this, call.capturesToCome());
    }

    private InFlightCall(
            CallDispatcher dispatcher, GatewayScheduler scheduler, PackedCall call, CallSafety.Origin origin) {
        super(call);
        this.dispatcher = dispatcher;
        this.scheduler = scheduler;
        this.origin = origin;
    }

    /** Whether {@link #woken} and {@link #restoreSuccess} can make this call again: its first copy is all that has happened to it, or has just succeeded. */
    boolean mayRest() {
        return !staysAwake
                && !isShortOfTime
                && isOfSale()
                && requests == 1
                && doubt == null
                && pending == null
                && pauses == 0
                && proposed == null
                && state == CallCounts.State.ACTIVE
                && (success != null || !shown);
    }

    /** A call whose first copy left at this time. */
    static InFlightCall woken(CallDispatcher dispatcher, GatewayScheduler scheduler, PackedCall packed, long askedMs) {
        var call = new InFlightCall(dispatcher, scheduler, packed, CallSafety.Origin.NOBODY);
        call.activity = Activity.SENDING;
        call.requests = 1;
        call.askedMs = askedMs;
        call.firstAskedMs = askedMs;
        return call;
    }

    /** For a woken call that had {@linkplain #succeed succeeded}. */
    void restoreSuccess(Text operation) {
        success = operation;
        lastResult = CallResult.SUCCEEDED;
        activity = Activity.SAVING;
        shown = true;
        over = true;
    }

    /**
     * A shopper waits for these two kinds. The others are few, and a copy of theirs would restart a proof that is being
     * passed on.
     */
    boolean isOfSale() {
        return kind == OperationRef.Kind.AUTHORIZATION || kind == OperationRef.Kind.CAPTURE;
    }

    /** It is made on first need. Until then the key has been used at most once, by the latest request. */
    private CallInDoubt doubt() {
        if (doubt == null) {
            doubt = CallInDoubt.firstSentAt(
                    this, dispatcher, requests == 0 ? dispatcher.loop().nowMs() : askedMs);
        }
        return doubt;
    }

    private long ageMs(GatewayCall call) {
        return dispatcher.loop().wallMs() - call.sinceMs();
    }

    Priority priority() {
        return isLeftToOperator() ? Priority.pollOf(kind) : PollSchedule.priority(kind, pendingAnswers);
    }

    /** It may stay open for days, so its searches go as polls. Else many such calls would take a small gateway from all new ones. */
    boolean isLeftToOperator() {
        return doubt != null && doubt.safety().isLeftToOperator();
    }

    /** Whether it waits for a bank or an operator, and not for the gateway's capacity. */
    boolean isOnlyPolled() {
        return isPending() || isLeftToOperator();
    }

    /** Whether the gateway is thought to have the operation, and to be deciding it. */
    boolean isPending() {
        return pendingAnswers > 0;
    }

    /** Whether a request has ended, and the gateway has yet to show any operation. */
    boolean lacksOperation() {
        return lastResult != null && !shown;
    }

    @Nullable
    CallResult lastResult() {
        return lastResult;
    }

    boolean isOver() {
        return over;
    }

    void startAfter(long delayMs) {
        leaveIfTermEnded();
        if (over) {
            return;
        }
        if (delayMs == 0) {
            activity = Activity.QUEUED;
            scheduler.enqueue(this);
        } else {
            activity = Activity.PAUSED;

            pauseEndMs = dispatcher.pauses().add(this, delayMs);
        }
    }

    /** Safe at any time: pauses only spare the gateway, and {@link #proceed} alone decides what may be sent. */
    void hurry() {
        if (activity == Activity.PAUSED) {
            dispatcher.pauses().remove(this, pauseEndMs);
            startAfter(0);
        }
    }

    CallProgress progress() {
        long leftMs = activity == Activity.PAUSED
                ? Math.max(0, pauseEndMs - dispatcher.loop().nowMs())
                : 0;
        return new CallProgress(ref(), activity, requests, lastResult, whyInDoubt(), leftMs);
    }

    Doubt whyInDoubt() {
        if (idWasTooLong) {
            return dispatcher.level().atLeast(FeatureLevel.V0_5) ? Doubt.ID_TOO_LONG : Doubt.UNPROVABLE;
        }
        Doubt why = doubt != null && pending == null ? doubt.safety().doubt() : Doubt.NONE;
        return unknown && why == Doubt.NONE ? Doubt.NO_OUTCOME : why;
    }

    /** Makes the next request, if this replica is sure that it still leads. Returns whether it did. */
    boolean proceed() {
        leaveIfTermEnded();
        if (over) {
            return false;
        }
        if (!dispatcher.mayMake(this)) {
            dispatcher.leaseWaiters().add(this);
            return false;
        }
        GatewayCall call = dispatcher.unpack(this);
        if (dispatcher.waitsForVoid(call.ref())) {
            requeueAfter(RetrySchedule.FIRST_PAUSE_MS);
            return false;
        }
        if (isOutdated(call.ref()) && doubt().withdraw()) {
            activity = Activity.SAVING;
            dispatcher.report(this, new Outcome(call.ref(), Outcome.Result.KEY_DEAD, ""));
            return false;
        }
        Gateway gateway = scheduler.gateway();
        askedMs = dispatcher.loop().nowMs();
        requests++;
        if (decline != null) {
            activity = Activity.SEARCHING;
            searchForEarlierReversal(call, decline);
        } else if (pending != null) {
            activity = Activity.POLLING;
            gateway.read(call, pending, this::onAnswer);
        } else if (doubt == null) {
            activity = Activity.SENDING;
            firstAskedMs = askedMs;
            dispatcher.restingAt(scheduler).sendFirstCopy(this, call);
        } else {
            activity = doubt.choose(lastResult, askedMs);
            doubt.ask(activity, call);
        }
        return true;
    }

    /** Whether it would give back money that the gateway has taken back since, and isn't known to have made an operation. */
    private boolean isOutdated(OperationRef ref) {
        return (kind == OperationRef.Kind.REFUND || kind == OperationRef.Kind.REVERSAL)
                && pending == null
                && decline == null
                && dispatcher.longProofs().isOutdated(ref);
    }

    /** It shows as queued meanwhile, since this is no pause that a re-drive could end. */
    private void requeueAfter(long delayMs) {
        dispatcher.loop().schedule(delayMs, () -> scheduler.enqueue(this));
    }

    void onCanary(GatewayResult gatewayResult) {
        leaveIfTermEnded();
        scheduler.observe(this, gatewayResult, askedMs, requests == 1);
        if (gatewayResult.isOperation() || gatewayResult == GatewayResult.Nothing.NOT_FOUND) {
            startAfter(0);
        } else {
            retry(0);
        }
    }

    long firstAskedMs() {
        return firstAskedMs;
    }

    /** Takes the end of the first copy's request. */
    void onFirstCopyEnded(GatewayResult gatewayResult, boolean isInTime) {
        leaveIfTermEnded();
        if (gatewayResult == GatewayResult.Nothing.NO_ANSWER) {
            scheduler.timeouts().lost(kind);
        }
        if (isInTime) {
            onAnswer(gatewayResult);
        } else {
            onLateAnswer(gatewayResult);
        }
    }

    /** The first copy is still listened to, but the call goes on as if it were lost. */
    void timeOut() {
        onAnswer(GatewayResult.Nothing.NO_ANSWER);
    }

    /** It counts as a callback would. Anything but a decision or a challenge is left to the request that has followed it. */
    private void onLateAnswer(GatewayResult gatewayResult) {
        scheduler.observeLate(this, gatewayResult);
        if (gatewayResult instanceof GatewayResult.Decided decided) {
            decide(decided.toOutcome(ref()));
        } else if (gatewayResult instanceof GatewayResult.Pending waiting && isChallenge(waiting)) {
            dispatcher.challenged(this, waiting);
        }
    }

    private boolean isChallenge(GatewayResult.Pending waiting) {
        return !waiting.actionUrl().isEmpty() && !call().returnUrl().isEmpty();
    }

    /** Takes the answer to the latest request. */
    void onAnswer(GatewayResult gatewayResult) {
        leaveIfTermEnded();
        scheduler.observe(this, gatewayResult, askedMs, requests == 1);
        lastResult = over ? lastResult : gatewayResult.result();
        shown |= gatewayResult.isOperation();
        idWasTooLong = !shown && (idWasTooLong || gatewayResult == GatewayResult.Nothing.ID_TOO_LONG);
        if (over) {
            dispatcher.briefings().answeredLate(this, gatewayResult);
        }
        Activity answered = activity;
        // Whatever doesn't end in a report goes on to pause or queue.
        activity = Activity.SAVING;
        switch (gatewayResult) {
            case GatewayResult.Decided decided -> onDecided(decided, answered);
            case GatewayResult.Pending waiting when isChallenge(waiting) -> dispatcher.challenged(this, waiting);
            case GatewayResult.Pending(String operation, String _) -> onPending(operation);
            case GatewayResult.Throttled _, GatewayResult.Nothing _ -> onNoOperation(gatewayResult, answered);
        }
    }

    private void onDecided(GatewayResult.Decided decided, Activity answered) {
        SearchCanary canaries = dispatcher.canariesAt(scheduler);
        if (decided.succeeded() && canaries.wantsSample(askedMs)) {
            canaries.add(
                    ref(),
                    doubt == null && pending == null ? askedMs : ShardFeed.NEVER,
                    dispatcher.loop().nowMs());
        }
        // A capture that is sent after its hold's void is declined because of that void. So it is recorded as never
        // made, and not as a decline of the leg.
        boolean wasBarred = !decided.succeeded() && answered == Activity.SENDING && call().isBarred();
        Outcome outcome = wasBarred ? new Outcome(ref(), Outcome.Result.DECLINED, "") : decided.toOutcome(ref());
        decide(outcome);
        if (outcome.equals(decline)) {
            startAfter(0);
        } else if (answered == Activity.SENDING && decided.succeeded() && isFirstHold(outcome)) {
            dispatcher.firstHold(this, decided.operation());
        }
    }

    /** Takes the gateway's decision, however it was heard: in an answer, by a callback or through an operator. */
    void decide(Outcome outcome) {
        leaveIfTermEnded();
        shown = true;
        if (kind == OperationRef.Kind.REVERSAL && outcome.result() == Outcome.Result.DECLINED) {
            decline = outcome;
            hurry();
        } else {
            dispatcher.report(this, outcome);
        }
    }

    /** A leader that inherited the call sends nothing early, since its predecessor may have. */
    private boolean isFirstHold(Outcome outcome) {
        return !over && origin == CallSafety.Origin.NOBODY && outcome.equals(proposed);
    }

    private void searchForEarlierReversal(GatewayCall call, Outcome declined) {
        scheduler.gateway().search(EarlierAttempt.of(call, dispatcher.feed()), gatewayResult -> {
            scheduler.observe(this, gatewayResult, askedMs, requests == 1);
            activity = Activity.SAVING;
            dispatcher.report(this, EarlierAttempt.outcomeAfter(declined, gatewayResult));
        });
    }

    private void onNoOperation(GatewayResult gatewayResult, Activity answered) {
        if (over) {
            return;
        }
        if (gatewayResult.result() == CallResult.MISMATCH) {
            scheduler.meters().log().mismatch(ref());
        }
        long nowMs = dispatcher.loop().nowMs();
        Next next;
        if (answered == Activity.SENDING) {
            next = doubt().onSent(gatewayResult, nowMs);
        } else if (answered == Activity.SEARCHING) {
            next = doubt().onSearched(gatewayResult, askedMs, nowMs);
        } else if (pending == null) {
            next = doubt().onRowRead(gatewayResult, nowMs);
        } else {
            next = gatewayResult instanceof GatewayResult.Throttled ? Next.Simply.RETRY : Next.Simply.RETRY_AS_UNKNOWN;
        }
        switch (next) {
            case Next.Report(Outcome.Result proved) -> dispatcher.report(this, new Outcome(ref(), proved, ""));
            case Next.AskAfter(long delayMs) -> startAfter(delayMs);
            case Next.Simply.SEND_COPY -> {
                setPendingAnswers(pending == null ? 0 : pendingAnswers);
                activity = Activity.QUEUED;
                scheduler.enqueueAfterLookUp(this);
            }
            case Next.Simply.RETRY -> retry(RetrySchedule.askedPauseMs(gatewayResult));
            case Next.Simply.RETRY_AS_UNKNOWN -> {
                markUnknown();
                retry(0);
            }
        }
    }

    /** Whether it is open, and the gateway has yet to show its operation. */
    boolean isUnshown() {
        return !over && !shown;
    }

    /** Null until something has gone wrong, unless another may have used the key. */
    @Nullable
    CallSafety safety() {
        return doubt == null ? null : doubt.safety();
    }

    /** Whether this authorization's key has been proved dead by a wait that took half of the checkout's minute. */
    boolean wasOutwaited() {
        return proposed != null
                && proposed.result() == Outcome.Result.KEY_DEAD
                && !scheduler.gateway().profile().has(GatewayProfile.Feature.CLOSES_KEYS)
                && ageMs(call()) >= CallTimeouts.LONGEST_MS;
    }

    boolean isSending() {
        return activity == Activity.SENDING;
    }

    boolean isOfRun() {
        return kind == OperationRef.Kind.PAYOUT && !Run.ofPayout(ref().part()).isEmpty();
    }

    boolean givesMoney() {
        return CallSafety.movesMoney(kind) && kind != OperationRef.Kind.CAPTURE;
    }

    void adopt(Briefing.Note note) {
        if (origin != CallSafety.Origin.EARLIER_LEADER) {
            return;
        }
        doubt().adopt(note, requests > 0, dispatcher.loop().nowMs());
        if (requests > 0 || !isOfSale()) {
            return;
        }
        if (note.copies() == Briefing.Copies.NONE) {
            hurry();
        } else if (isOnlyUnderWayElsewhere() && activity == Activity.PAUSED) {
            dispatcher.pauses().remove(this, pauseEndMs);
            startAfter(RetrySchedule.passingOnMs(dispatcher.loop().random()));
        }
    }

    /** For an authorization. */
    boolean mayHaveCapturesOfEarlierLeader() {
        return origin == CallSafety.Origin.EARLIER_LEADER && !doubt().wasUnanswered();
    }

    boolean mayHaveRunTwice() {
        return doubt != null && doubt.safety().mayHaveRunTwice() && !isOnlyUnderWayElsewhere();
    }

    /** Whether its one copy is an earlier leader's, which will pass the answer on. */
    boolean isOnlyUnderWayElsewhere() {
        return doubt != null && doubt.isUnderWayElsewhere() && requests == 0;
    }

    /** Whether nobody has used its key: it was opened in this term as leader, and has made no request. */
    boolean isUntouched() {
        return !over && doubt == null && requests == 0;
    }

    /** Returns false if the gateway has the operation or its feed may, which then only the gateway can decide. */
    boolean failByOperator() {
        boolean isNoLongerShown = lastResult == CallResult.REJECTED || lastResult == CallResult.MISMATCH;
        if ((pending != null && !isNoLongerShown) || doubt().mayBeInFeed()) {
            return false;
        }
        pending = null;
        doubt().failByOperator();
        return true;
    }

    boolean isPendingAs(String operation) {
        return operation.equals(pending);
    }

    /** Whether a callback's operation is this call's. */
    boolean isOwn(String operation, long fingerprint) {
        return (pending == null || pending.equals(operation))
                && scheduler.gateway().makes(call(), fingerprint, pending != null);
    }

    /** Its siblings' successes wait for its callback, but not beyond the first poll. */
    private void onPending(String operation) {
        pending = operation;
        if (over) {
            return;
        }
        if (decline != null) {
            startAfter(0);
            return;
        }
        setPendingAnswers(pendingAnswers + 1);
        if (pendingAnswers > 1) {
            scheduler.stayedPending(this);
        }
        if (pendingAnswers >= PollSchedule.WITH_BANK) {
            dispatcher.longProofs().saveWithBank(ref());
        }
        if (pauses++ > 0) {
            dispatcher.gatherer().release(this);
        }
        long pauseMs = PollSchedule.pauseMs(
                kind, ageMs(call()), pendingAnswers, scheduler.gateway().profile());
        startAfter(pauseMs + dispatcher.loop().random().nextLong(pauseMs / 8));
    }

    void retry(long atLeastMs) {
        leaveIfTermEnded();
        if (!over) {
            if (doubt != null && doubt.safety().awaitsOperator() && pending == null) {
                dispatcher.longProofs().saveWaitForOperator(ref());
                dispatcher.awaitsOperator(this);
            }
            dispatcher.gatherer().release(this);
            long pauseMs = RetrySchedule.pauseMs(pauses++, dispatcher.loop().random());
            if (isLeftToOperator()) {
                pauseMs += PollSchedule.pauseForOperatorMs(ageMs(call()));
            }
            long nowMs = dispatcher.loop().nowMs();
            startAfter(atLeastMs + (doubt == null ? pauseMs : doubt.safety().shortenForProof(pauseMs, nowMs)));
        }
    }

    private void setPendingAnswers(int count) {
        pendingAnswers = count;
        if (unknown) {
            scheduler.recountUnknown(this);
        }
    }

    /** A leader gives its calls up in slices, so one to which something happens meanwhile goes ahead of its turn. */
    private void leaveIfTermEnded() {
        if (!over && dispatcher.hasEnded()) {
            dispatcher.leave(this);
        }
    }

    private void markUnknown() {
        if (!unknown && !over) {
            unknown = true;
            scheduler.becameUnknown(this);
        }
    }

    /** It is known to have succeeded, perhaps by a callback, and now only waits to be committed. */
    void succeed(Text operation) {
        success = operation;
        lastResult = CallResult.SUCCEEDED;
        end(true);
    }

    void end(boolean settled) {
        if (!over) {
            over = true;
            if (activity == Activity.PAUSED) {
                dispatcher.pauses().remove(this, pauseEndMs);
            }
            activity = Activity.SAVING;
            scheduler.closed(this, settled, unknown);
        }
    }
}

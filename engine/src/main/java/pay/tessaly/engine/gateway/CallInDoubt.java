package pay.tessaly.engine.gateway;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.gateway.CallProgress.Activity;
import pay.tessaly.engine.metrics.Meters.CallResult;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.SpoiledKeys;

/**
 * Finds out what became of a call whose key may have been used, by this leader or by another. It chooses each request, and shows the
 * answers to the {@link CallSafety}, which says what may be sent and what is proved. A call whose first copy is answered never has one.
 */
final class CallInDoubt {
    /** What follows an answer that shows no operation. */
    sealed interface Next {
        record Report(Outcome.Result proved) implements Next {}

        /** The answer has told which request to make, so it needs no growing pause. */
        record AskAfter(long delayMs) implements Next {}

        enum Simply implements Next {
            /** A look-up has allowed a copy, for a few seconds. */
            SEND_COPY,
            RETRY,
            /** The same, and the call counts among the unknown outcomes. */
            RETRY_AS_UNKNOWN
        }
    }

    /** How it asks whether its operation exists. */
    private enum Inquiry {
        CANARY,
        LOOK_UP,
        CLOSING,
        /** A look-up after a closing that has failed, as all do before a restored cluster resumes. It may find, but proves nothing. */
        GLANCE
    }

    private final InFlightCall call;
    private final CallDispatcher dispatcher;
    private final GatewayScheduler scheduler;
    private final CallSafety safety;
    private final KeyUse use;
    private @Nullable AbsenceProof absence;
    private Inquiry inquiry = Inquiry.LOOK_UP;

    /** An operation that the settlement feed has under its reference, which the next request reads. */
    private @Nullable String settled;

    /** See {@link Briefing.Copies#FIRST_UNDER_WAY}. */
    private boolean isUnderWayElsewhere;

    /** No earlier leader has had an answer with its operation while it led. */
    private boolean wasUnanswered;

    private CallInDoubt(InFlightCall call, CallDispatcher dispatcher, KeyUse use) {
        this.call = call;
        this.dispatcher = dispatcher;
        this.use = use;
        scheduler = call.scheduler;
        boolean fitsTwice = dispatcher
                .longProofs()
                .fitsTwice(call.ref(), scheduler.gateway().profile());
        safety = new CallSafety(scheduler.gateway().profile(), call.kind, fitsTwice, use, scheduler.safeWindowMs());
    }

    /** For a call whose key this leader was the first to use, at that time. */
    static CallInDoubt firstSentAt(InFlightCall call, CallDispatcher dispatcher, long sentMs) {
        CallInDoubt doubt = new CallInDoubt(call, dispatcher, new KeyUse(CallSafety.Origin.NOBODY, sentMs, sentMs));
        doubt.safety.firstUsed();
        return doubt;
    }

    /** @param ageMs at least as long as has passed since another could first use the key */
    static CallInDoubt inherited(InFlightCall call, CallDispatcher dispatcher, GatewayCall terms, long ageMs) {
        // Every proof counts from when the last earlier leader has stopped sending.
        long leftMs = dispatcher.leader().earlierLeaseLeftMs();
        long stoppedMs = dispatcher.loop().nowMs() + leftMs;
        long firstMs = stoppedMs - leftMs - ageMs;
        OptionalLong unusedUntilMs = call.origin == CallSafety.Origin.EARLIER_LEADER
                ? dispatcher.unusedUntilMs(terms)
                : OptionalLong.empty();
        if (CallSafety.movesMoney(call.kind)) {
            firstMs = Math.max(firstMs, unusedUntilMs.orElse(firstMs));
        }
        CallInDoubt doubt = new CallInDoubt(call, dispatcher, new KeyUse(call.origin, firstMs, stoppedMs));
        if (dispatcher.longProofs().spoiled().hasReplayedError(terms.ref())) {
            doubt.use.hearOfReplayedError();
        }
        if (terms.isBarred()) {
            doubt.safety.bar(stoppedMs);
        }
        dispatcher.longProofs().resume(terms.ref(), doubt.safety, stoppedMs);
        if (call.isOfSale()) {
            unusedUntilMs.ifPresent(doubt.safety::wasUnusedUntil);
        }
        return doubt;
    }

    /** For reading. Whatever decides on a request or a proof goes by the profile in force. */
    CallSafety safety() {
        return safety;
    }

    private CallSafety inForce() {
        safety.goBy(scheduler.gateway().profile(), scheduler.safeWindowMs());
        if (call.kind == OperationRef.Kind.REVERSAL) {
            safety.weigh(dispatcher
                    .longProofs()
                    .fitsTwice(call.ref(), scheduler.gateway().profile()));
        }
        // Where nothing was ever sold, only a payout could move money twice.
        if (call.kind == OperationRef.Kind.PAYOUT
                && call.origin == CallSafety.Origin.EARLIER_LEADER
                && dispatcher
                        .gateways()
                        .mayHaveGoneElsewhere(scheduler.place(), call.call().sinceMs())) {
            safety.doubtAccount();
        }
        return safety;
    }

    private AbsenceProof absence() {
        if (absence == null) {
            absence = dispatcher.absenceProof(call.call());
        }
        return absence;
    }

    /** Decides on the next request, which {@link #ask} must then make. */
    Activity choose(@Nullable CallResult lastResult, long nowMs) {
        if (settled != null) {
            return Activity.POLLING;
        }
        if (inForce().trySend(nowMs)) {
            return Activity.SENDING;
        }
        if (inquiry == Inquiry.CLOSING && lastResult != CallResult.THROTTLED) {
            inquiry = safety.needsNoBounds() ? Inquiry.LOOK_UP : Inquiry.GLANCE;
        } else if (safety.mustClose()) {
            inquiry = Inquiry.CLOSING;
        } else {
            inquiry = safety.awaitsCanary(absence(), nowMs) ? Inquiry.CANARY : Inquiry.LOOK_UP;
        }
        return Activity.SEARCHING;
    }

    /** The answer goes to the call. */
    void ask(Activity chosen, GatewayCall terms) {
        Gateway gateway = scheduler.gateway();
        String operation = settled;
        settled = null;
        if (operation != null) {
            gateway.read(terms, operation, call::onAnswer);
        } else if (chosen == Activity.SENDING) {
            scheduler.sendOnce(terms, call::onAnswer);
        } else {
            switch (inquiry) {
                case LOOK_UP, GLANCE -> gateway.lookUp(terms, call::onAnswer);
                case CLOSING -> gateway.closeKey(terms, (answer, _) -> call.onAnswer(answer));
                case CANARY -> absence().searchCanary(call::onCanary);
            }
        }
    }

    /** See {@link CallSafety#withdraw}. */
    boolean withdraw() {
        return inForce().withdraw();
    }

    /** Takes an answer to a copy that shows no operation. */
    Next onSent(GatewayResult answer, long nowMs) {
        if (answer == GatewayResult.Nothing.REJECTED && call.call().isPerLeg()) {
            safety.paysForShippedGoods();
        }
        if (answer == GatewayResult.Nothing.REJECTED
                && call.isOfRun()
                && call.ref().attempt() <= CheckoutSteps.VOID_KEYS_SKIPPED
                && dispatcher.gateways().mayKeepLostKeys(call.call())) {
            giveUpKeyOfLostRun(nowMs);
        }
        if (answer == GatewayResult.Nothing.ERROR_REPLAYED && use.mayBeHeldUp()) {
            dispatcher.longProofs().save(call.ref(), SpoiledKeys.Cause.REPLAYED, 0);
        }
        dispatcher.longProofs().onSent(call.ref(), inForce(), answer, nowMs);
        return unresolved(answer, nowMs);
    }

    /**
     * A lost run is made again under its id, and so meets its old keys with other amounts. Only a closing shows that one made nothing.
     * Otherwise the payout fails, and a further copy could only go unanswered and so leave it to an operator.
     */
    private void giveUpKeyOfLostRun(long nowMs) {
        if (scheduler.gateway().profile().has(GatewayProfile.Feature.CLOSES_KEYS)) {
            inForce().giveUpLostKey(nowMs);
        } else if (!use.mayHaveRun()) {
            use.rejectedForGood();
        }
    }

    /** The same for a look-up or a closing. */
    Next onSearched(GatewayResult answer, long askedMs, long nowMs) {
        OwnRows rows = absence().rows();
        boolean rowsCount = !inForce().isFailedByOperator() || !rows.areDisowned();
        if (rowsCount && findsInFeed(answer, nowMs)) {
            return new Next.AskAfter(answer.isAnswer() ? 0 : RetrySchedule.FIRST_PAUSE_MS);
        }
        if (inquiry == Inquiry.GLANCE) {
            return answer == GatewayResult.Nothing.NOT_FOUND ? new Next.AskAfter(0) : Next.Simply.RETRY;
        }
        Outcome.Result proved = inquiry == Inquiry.CLOSING
                ? safety.onClosed(answer)
                : safety.onLookedUp(answer, askedMs, nowMs, absence().vouchedMs());
        boolean mayBeInUnknownRow = rowsCount && rows.haveUnknown();
        if (proved != null && !mayBeInUnknownRow) {
            return new Next.Report(proved);
        }
        if (mayBeInUnknownRow && !safety.maySend(nowMs)) {
            settled = rows.toRead(nowMs);
        }
        return unresolved(answer, nowMs);
    }

    /** The same for the read of an operation that the feed has named. */
    Next onRowRead(GatewayResult answer, long nowMs) {
        settled = absence().rows().onRead(answer, nowMs);
        return settled == null ? unresolved(answer, nowMs) : new Next.AskAfter(0);
    }

    private Next unresolved(GatewayResult answer, long nowMs) {
        if (answer instanceof GatewayResult.Throttled) {
            return Next.Simply.RETRY;
        }
        return answer == GatewayResult.Nothing.NOT_FOUND && safety.maySend(nowMs)
                ? Next.Simply.SEND_COPY
                : Next.Simply.RETRY_AS_UNKNOWN;
    }

    /** Whatever has other terms is the look-up's to judge. */
    private boolean findsInFeed(GatewayResult lookedUp, long nowMs) {
        if (lookedUp != GatewayResult.Nothing.REFERENCE_TAKEN
                && scheduler.gateway().profile().needsSearch(call.kind)
                && absence().rows().haveSettled()) {
            settled = absence().rows().toRead(nowMs);
        }
        if (settled != null) {
            safety.onSettledUnseen();
        }
        return settled != null;
    }

    /** Takes the last leader's word. */
    void adopt(Briefing.Note note, boolean hasAsked, long nowMs) {
        inForce().adopt(note, nowMs);
        isUnderWayElsewhere |= note.copies() == Briefing.Copies.FIRST_UNDER_WAY;
        wasUnanswered |= isUnderWayElsewhere || note.copies().rulesOutAll();
        if (!hasAsked && call.isOfSale() && note.copies() == Briefing.Copies.NONE) {
            safety.wasUnusedUntil(nowMs);
        }
    }

    boolean isUnderWayElsewhere() {
        return isUnderWayElsewhere;
    }

    boolean wasUnanswered() {
        return wasUnanswered;
    }

    /** Whether the feed has a row that may be the call's, and that no operator has disowned. */
    boolean mayBeInFeed() {
        return absence().rows().haveUnknown() && !absence().rows().areDisowned();
    }

    void failByOperator() {
        inForce().failByOperator();
        OperationRef ref = call.ref();
        if (dispatcher.longProofs().lacksWord(ref)) {
            dispatcher.longProofs().save(ref, SpoiledKeys.Cause.OPERATOR, 0);
        }
    }
}

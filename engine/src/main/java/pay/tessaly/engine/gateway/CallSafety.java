package pay.tessaly.engine.gateway;

import static pay.tessaly.engine.gateway.CallState.NEVER;

import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Invariant;
import pay.tessaly.engine.gateway.Briefing.Copies;
import pay.tessaly.engine.gateway.CallProgress.Doubt;
import pay.tessaly.engine.gateway.CallState.Closing;
import pay.tessaly.engine.gateway.CallState.FailedByOperator;
import pay.tessaly.engine.gateway.CallState.GivenUp;
import pay.tessaly.engine.gateway.CallState.HoldVoided;
import pay.tessaly.engine.gateway.CallState.Live;
import pay.tessaly.engine.gateway.CallState.LookingUp;
import pay.tessaly.engine.gateway.CallState.OneCopyLeft;
import pay.tessaly.engine.gateway.CallState.Outwaiting;
import pay.tessaly.engine.gateway.CallState.Replayable;
import pay.tessaly.engine.gateway.CallState.RuledOut;
import pay.tessaly.engine.gateway.CallState.Unprovable;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * Decides what may be done about a call whose key may have been used, so that it never moves money twice. It moves the call
 * from one {@link CallState} to the next. It makes no request and sets no timer, and its times are of one node's steady clock.
 *
 * <p><b>The same key</b> is sent again only shortly after a moment at which the operation is known not to have existed:
 * the key's first use, or a look-up that found nothing. Whatever was made since is still remembered when the request
 * arrives. "Shortly" is a few seconds whatever the gateway promises, since keys are dropped early in outages.
 *
 * <p><b>A new key, or a decline that the gateway never gave,</b> needs proof. Sending stops; every copy that may still
 * run is outwaited; and then a look-up finds nothing. An authorization gets a new key only after the gateway's own 500.
 *
 * <p>For both, an empty search counts only as far as its {@link AbsenceProof} vouches for it.
 *
 * <p>That proof rests on the gateway's time bounds, so it serves only where a wrong proof can't move money twice. A second hold is voided, a second
 * void does nothing, a second reversal is declined if the two exceed their capture, and a capture's look-up doesn't lag, or else its hold allows no second.
 *
 * <p><b>A refund, a payout, or any other reversal or capture</b> has no such safeguard, and one broken bound would pay it twice. Once a copy may have run,
 * no empty search gives it a new key or fails it, and its key is sent only while the gateway must still remember it. After that,
 * or after a stored error, it waits until the gateway shows its operation or an operator settles it.
 *
 * <p><b>A gateway that closes keys</b> needs none of this. A key that may have run is never sent again, but closed. That shows what
 * it has made, and bars the copies that are still on their way. So nothing rests on the search, on a wait or on a key's lifetime.
 */
final class CallSafety {
    private static final long SLACK_MS = 250;

    /** The other half is for the search's lag, and for the time that it and the request take. */
    static final long MAX_REPLAY_WINDOW_MS = GatewayProfile.TOLERATED_KEY_TTL_MS / 2;

    /** A call is given up once the gateway has rejected it for this long, so that a brief fault fails no payment. */
    private static final long REJECTED_FOR_GOOD_MS = 10_000;

    /** Who else may have used the key. */
    enum Origin {
        NOBODY,
        EARLIER_LEADER,
        /** A cluster that was lost, and which may have used the payment's id for other terms. */
        LOST_CLUSTER,
        /** The same, once all that it made of this kind is in the feed or on an operator's list, which the search has shown. */
        ACCOUNTED_FOR
    }

    private final OperationRef.Kind kind;

    private final KeyUse use;

    /** By the weakest profile that has been in force since the call was taken on. */
    private KeyBounds bounds;

    private CallState state = new LookingUp();
    private Doubt doubt = Doubt.NONE;

    /** By the gateway's bounds, whatever it made would have shown by now. */
    private boolean isLongUnseen;

    private boolean isOfShippedGoods;

    /** It starts with a look-up or a closing, unless {@link #firstUsed} follows. */
    CallSafety(GatewayProfile profile, OperationRef.Kind kind, boolean fitsTwice, KeyUse use, long replayWindowMs) {
        this.kind = kind;
        this.use = use;
        bounds = new KeyBounds(profile, kind, fitsTwice, use, replayWindowMs);
        stopReplays();
    }

    CallState state() {
        return state;
    }

    private GatewayProfile profile() {
        return bounds.profile();
    }

    private void become(CallState next) {
        Invariant.check(state.mayBecome(next), "a key that is given up is never sent again, nor a proof undone");
        Invariant.check(mayOutwait() || !(next instanceof Outwaiting), "no wait proves a call that could pay twice");
        state = next;
    }

    private boolean mayOutwait() {
        return !bounds.canPayTwice();
    }

    /** Every proof by the gateway's bounds starts here, an earlier release's too. A call that could pay twice gets none. */
    private void outwaitOrLeaveToOperator(Outcome.Result ending, long provableAtMs) {
        if (mayOutwait()) {
            become(new Outwaiting(ending, provableAtMs));
        } else {
            becomeUnprovable();
        }
    }

    /** A lost cluster may have used any key of a call, so closing for its sake would never come to an unused one. */
    private void stopReplays() {
        become(closesKeys() && use.oursMayHaveRun() ? new Closing() : new LookingUp());
    }

    private boolean closesKeys() {
        return profile().has(GatewayProfile.Feature.CLOSES_KEYS);
    }

    /** Whether the next request, if it is no copy, closes the key. */
    boolean mustClose() {
        return state instanceof Closing || (state instanceof GivenUp && closesKeys() && !isFailedByOperator());
    }

    /** The copy that was sent last was the first. */
    CallSafety firstUsed() {
        use.sent(use.lastSentMs());
        become(new Replayable(Math.min(bounds.keyKeptUntilMs(), use.lastSentMs() + MAX_REPLAY_WINDOW_MS)));
        return this;
    }

    /** Nobody had used the key by then, so copies may follow as after a first use, with no look-up. One that must be closed still is. */
    void wasUnusedUntil(long unusedMs) {
        if (state instanceof LookingUp) {
            become(new Replayable(unusedMs + Math.min(bounds.replayWindowMs(), MAX_REPLAY_WINDOW_MS)));
        }
    }

    /** Takes the profile that is in force. What it no longer promises is dropped from a proof that is under way. */
    void goBy(GatewayProfile inForce, long windowMs) {
        GatewayProfile before = profile();
        bounds = new KeyBounds(before.and(inForce), kind, bounds.fitsTwice(), use, windowMs);
        if (profile().equals(before)) {
            return;
        }
        if (!(state instanceof GivenUp givenUp)) {
            stopReplays();
        } else if (bounds.canPayTwice() && (state instanceof Outwaiting || state instanceof HoldVoided)) {
            becomeUnprovable();
        } else if (givenUp.provableAtMs() != NEVER) {
            long marginMs = before.needsSearch(kind) == profile().needsSearch(kind)
                    ? 0
                    : profile().searchMarginMs(kind);
            long longerMs = profile().untilVisibleMs() - before.untilVisibleMs() + marginMs;
            become(givenUp.provableAt(givenUp.provableAtMs() + longerMs));
        }
    }

    /** Takes {@link LongProofs#fitsTwice} as it is now. A chargeback or a win changes a reversal's next amount. */
    void weigh(boolean fitsTwice) {
        bounds = new KeyBounds(profile(), kind, fitsTwice, use, bounds.replayWindowMs());
        if (bounds.canPayTwice() && state instanceof Outwaiting) {
            becomeUnprovable();
        } else if (bounds.isHarmlessTwice() && state instanceof Unprovable) {
            doubt = Doubt.NO_OUTCOME;
            awaitNewKey(bounds.outwaitedMs());
        }
    }

    /** A copy may have gone to another account. This one's key, search and closing say nothing of that. */
    void doubtAccount() {
        goBy(profile().with(Set.of()), bounds.replayWindowMs());
        if (state instanceof Live && mayHaveRun()) {
            becomeUnprovable();
        }
    }

    /**
     * Its hold is voided. But where only the search could show that an earlier copy made nothing, a copy is sent as usual: its key
     * answers with that operation, or with a decline.
     */
    void bar(long nowMs) {
        if (closesKeys() || !profile().needsSearch(kind)) {
            become(new HoldVoided(nowMs + profile().searchMarginMs(kind)));
        }
    }

    boolean maySend(long nowMs) {
        return switch (state) {
            case Replayable(long untilMs) -> nowMs < untilMs;
            case OneCopyLeft(long untilMs) -> nowMs < untilMs;
            case LookingUp _, GivenUp _ -> false;
            case Closing _ -> false;
        };
    }

    /** Whether a copy may be sent now. If so, it counts as sent. */
    boolean trySend(long nowMs) {
        if (!maySend(nowMs)) {
            return false;
        }
        if (state instanceof OneCopyLeft) {
            become(new LookingUp());
        }
        use.sent(nowMs);
        return true;
    }

    /**
     * What the next leader can go on from, or null. A proof that has met a search that is behind isn't passed on. A leader that
     * lacks an operator's word would take the wait after it for a proof, unless the call could pay twice. So any other call's wait is
     * passed on only once the word is saved.
     */
    Briefing.@Nullable Note note(OperationRef ref, boolean copyUnderWay, boolean isWordSaved, long nowMs) {
        boolean neverSent = use.onlyLostClusterMayHaveSent();
        Copies copies = neverSent || state instanceof RuledOut ? Copies.NONE_OF_OURS : Copies.MAY_HAVE_RUN;
        if (provableAtMs() != NEVER
                && (isFailedByOperator() ? isWordSaved || bounds.canPayTwice() : doubt != Doubt.SEARCH_BEHIND)) {
            return new Briefing.Note(ref, copies, ending(), proofLeftMs(nowMs));
        }
        if (!mayHaveRun() && !copyUnderWay) {
            return new Briefing.Note(ref, use.wasRejected() ? Copies.ALL_REJECTED : Copies.NONE, null, 0);
        }
        return neverSent ? new Briefing.Note(ref, copies, null, 0) : null;
    }

    /** See {@link Briefing}. The proof leaves this leader the time to get a canary. */
    void adopt(Briefing.Note note, long nowMs) {
        Outcome.Result ending = note.ending();
        if ((use.hasSentCopy() && !note.copies().rulesOutAll()) || (state instanceof GivenUp && ending() != ending)) {
            return;
        }
        use.hear(note.copies(), nowMs);
        if (note.copies().rulesOutAll() && doubt == Doubt.UNPROVABLE && !use.hasUnansweredCopy() && !awaitsOperator()) {
            doubt = Doubt.NO_OUTCOME;
        }
        if (ending == null) {
            if (state instanceof Closing) {
                stopReplays();
            }
            return;
        }
        long atMs = Math.min(provableAtMs(), withSlack(nowMs + Math.max(note.provableInMs(), 2 * bounds.lagMs())));
        boolean noneRan = note.copies() != Copies.MAY_HAVE_RUN && ending == Outcome.Result.DECLINED;
        if (noneRan && !(state instanceof HoldVoided) && !isFailedByOperator()) {
            become(new RuledOut(ending, atMs));
        } else if (state instanceof GivenUp givenUp && provableAtMs() != NEVER) {
            become(givenUp.provableAt(atMs));
        } else {
            outwaitOrLeaveToOperator(ending, atMs);
        }
    }

    /**
     * An earlier leader met the stored error, and no copy has been sent since. {@code leftMs} rests on the time of day, so
     * it decides only the margin. What the gateway promises is still waited out on this node's steady clock: the search's
     * lag, and the last copy too unless it must meet the same error. So money moves twice only if the gateway breaks its
     * word and most clocks jump ahead, both at once.
     */
    void resumeProof(long leftMs, long nowMs) {
        if (profile().promisesBounds()) {
            long promisedMs = nowMs < bounds.keyKeptUntilMs() ? nowMs + 2 * bounds.lagMs() : bounds.outwaitedMs();
            awaitNewKey(Math.max(promisedMs, nowMs + leftMs));
        } else {
            becomeUnprovable();
        }
    }

    /** Just after a rejection: the wait that it has started, if no copy can have run. A later leader couldn't know that. */
    OptionalLong rejectionLeftMs(long nowMs) {
        return state instanceof RuledOut ? OptionalLong.of(proofLeftMs(nowMs)) : OptionalLong.empty();
    }

    /** An earlier leader has given the call up, with every copy rejected. So no wait matters, and the time of day may decide it. */
    void resumeRejection(long leftMs, long nowMs) {
        become(new RuledOut(Outcome.Result.DECLINED, withSlack(nowMs + Math.max(0, leftMs))));
    }

    /**
     * The call is no longer wanted, so its key is given up. Returns whether that needs no proof. Where none is possible, only sending
     * the call again can end it.
     */
    boolean withdraw() {
        if (state instanceof Live && mayHaveRun() && profile().promisesBounds()) {
            awaitNewKey(bounds.searchOutwaitedMs());
        }
        return state instanceof Live && !mayHaveRun();
    }

    /** Whether a canary must be searched for before the next look-up. */
    boolean awaitsCanary(AbsenceProof proof, long nowMs) {
        if (!needsWitness()) {
            return false;
        }
        return state instanceof Live
                ? proof.awaitsCanary(use.lastSentMs(), nowMs - MAX_REPLAY_WINDOW_MS / 2)
                : proof.awaitsCanary(provableAtMs(), madeByMs());
    }

    private boolean needsWitness() {
        return mayHaveRun() && !isFailedByOperator() && (state instanceof GivenUp || bounds.isIrreversible());
    }

    /** No copy runs after this. */
    private long madeByMs() {
        return provableAtMs() - SLACK_MS - bounds.lagMs();
    }

    /** The settlement feed has the reference, and a look-up hasn't shown it. */
    void onSettledUnseen() {
        raise(Doubt.SEARCH_BEHIND);
    }

    /**
     * Takes an answer to a copy that shows no operation.
     *
     * @return the wait that a stored error has started, if a later leader should be spared that
     */
    OptionalLong onSent(GatewayResult gatewayResult, long nowMs) {
        if (gatewayResult instanceof GatewayResult.Throttled) {
            return OptionalLong.empty();
        }
        raise(gatewayResult == GatewayResult.Nothing.MISMATCH ? Doubt.MISMATCH : Doubt.NO_OUTCOME);
        if (gatewayResult == GatewayResult.Nothing.REJECTED) {
            onRejected();
            return OptionalLong.empty();
        }
        if (gatewayResult == GatewayResult.Nothing.NOT_ADMITTED) {
            // This copy had no effect, so it starts no key's life, and an outage leaves nothing to prove.
            return OptionalLong.empty();
        }
        use.unanswered(gatewayResult == GatewayResult.Nothing.ERROR_REPLAYED);
        if (closesKeys() && state instanceof Live) {
            stopReplays();
            return OptionalLong.empty();
        }
        return gatewayResult.isStoredError() && state instanceof Live ? onStoredError(nowMs) : OptionalLong.empty();
    }

    /**
     * While the key is kept, a copy that is held up will meet the same error, so none is outwaited. But an error names
     * no call, and may be another's. So that short cut is taken only once the error has come twice, as a stored one does.
     */
    private OptionalLong onStoredError(long nowMs) {
        int errors = use.metStoredError();
        if (!profile().promisesBounds() && !bounds.isHarmlessTwice()) {
            becomeUnprovable();
        } else if (kind == OperationRef.Kind.CAPTURE && profile().needsSearch(kind) && mayOutwait()) {
            awaitNewKey(Math.max(bounds.outwaitedMs(), nowMs + GatewayProfile.TOLERATED_SEARCH_LAG_MS));
            return OptionalLong.of(proofLeftMs(nowMs));
        } else if (nowMs >= bounds.keyKeptUntilMs()) {
            awaitNewKey(bounds.outwaitedMs());
        } else if (errors > 1) {
            awaitNewKey(nowMs + bounds.lagMs());
        }
        return OptionalLong.empty();
    }

    /**
     * Just after a rejection, which may only mean that a lost cluster has used the key for other terms. Its requests were outwaited
     * before this call could open, so a look-up that is vouched for decides on a new key as soon as this cluster's are too.
     * It leaves the time for a canary to fall due, since no row shows a pending operation.
     */
    void giveUpLostKey(long nowMs) {
        if (state instanceof Live && profile().canProveAbsence()) {
            use.suspectLostCluster();
            awaitNewKey(use.oursMayHaveRun() ? bounds.searchOutwaitedMs() : nowMs + 2 * bounds.lagMs());
        }
    }

    /**
     * A gateway without bounds doesn't promise that a rejection lasts, as one for a key's missing right needn't. There this capture is sent
     * until it is decided, or an operator fails it.
     */
    void paysForShippedGoods() {
        isOfShippedGoods = true;
    }

    /** It says nothing of earlier copies, so a look-up comes next. */
    private void onRejected() {
        boolean forGood = use.rejected() >= REJECTED_FOR_GOOD_MS;
        if (state instanceof GivenUp) {
            return;
        }
        if (!forGood) {
            stopReplays();
        } else if (!mayHaveRun() && (profile().promisesBounds() || !isOfShippedGoods)) {
            become(new RuledOut(Outcome.Result.DECLINED, withSlack(bounds.outwaitedMs())));
        } else if (bounds.isIrreversible() || !bounds.mayFailUnseen()) {
            become(new LookingUp());
            raise(Doubt.UNPROVABLE);
        } else {
            outwaitOrLeaveToOperator(Outcome.Result.DECLINED, withSlack(bounds.outwaitedMs()));
        }
    }

    /**
     * Takes a look-up's answer that shows no operation. Returns the call's outcome if that is now proved.
     *
     * @param vouchedMs see {@link AbsenceProof#vouchedMs}
     */
    Outcome.@Nullable Result onLookedUp(GatewayResult gatewayResult, long askedMs, long nowMs, long vouchedMs) {
        boolean absent = showsAbsence(gatewayResult);
        if (isFailedByOperator()) {
            return gatewayResult.isAnswer() && askedMs >= provableAtMs() ? ending() : null;
        }
        isLongUnseen |= absent && awaitsOperator() && askedMs >= bounds.outwaitedMs();
        long knownMs = needsWitness() ? Math.min(vouchedMs, nowMs) : nowMs;
        if (absent && state instanceof Live && nowMs >= bounds.lastSendableMs()) {
            becomeUnprovable();
        } else if (absent && state instanceof Live) {
            allowReplay(askedMs, nowMs, knownMs);
        }
        return absent && askedMs >= provableAtMs() && isProved(knownMs) ? ending() : null;
    }

    /** Takes an answer to the key's closing that shows no operation. Returns the call's outcome if that is now proved. */
    Outcome.@Nullable Result onClosed(GatewayResult gatewayResult) {
        if (gatewayResult == GatewayResult.Nothing.REJECTED || gatewayResult == GatewayResult.Nothing.NO_SUCH_CALL) {
            raise(Doubt.UNPROVABLE);
        }
        if (!showsAbsence(gatewayResult) || isFailedByOperator()) {
            return null;
        }
        return state instanceof GivenUp givenUp ? givenUp.ending() : Outcome.Result.KEY_DEAD;
    }

    /** Whether a look-up's answer has nothing that this call may have made. */
    private boolean showsAbsence(GatewayResult found) {
        if (found == GatewayResult.Nothing.REFERENCE_TAKEN && !use.oursMayHaveRun()) {
            onEarlierUseOfId();
            return true;
        } else if (found == GatewayResult.Nothing.REFERENCE_TAKEN && kind == OperationRef.Kind.VOID) {
            // It is of another of the order's holds. Unless this one is sent again, its hold stays for good.
            return true;
        }
        if (found == GatewayResult.Nothing.REFERENCE_TAKEN || found == GatewayResult.Nothing.MISMATCH) {
            raise(Doubt.MISMATCH);
        } else if (found != GatewayResult.Nothing.NOT_FOUND && !(found instanceof GatewayResult.Throttled)) {
            raise(Doubt.NO_OUTCOME);
        }
        return found == GatewayResult.Nothing.NOT_FOUND;
    }

    /** The reference has an operation with other terms, which no copy of this call can have made. */
    private void onEarlierUseOfId() {
        if (!(state instanceof GivenUp givenUp) || (movesMoney(kind) && givenUp.ending() == Outcome.Result.KEY_DEAD)) {
            become(new RuledOut(Outcome.Result.DECLINED, withSlack(bounds.outwaitedMs())));
        } else if (awaitsOperator()) {
            become(new RuledOut(use.wasRejected() ? givenUp.ending() : Outcome.Result.DECLINED, use.lastSentMs()));
            doubt = Doubt.NO_OUTCOME;
        } else if (!isFailedByOperator()) {
            become(new RuledOut(givenUp.ending(), givenUp.provableAtMs()));
        }
    }

    /**
     * @param witnessedMs nothing was made until then. If every copy had been outwaited by then, that stays true, and in a brownout no
     *     witness is fresh
     */
    private void allowReplay(long askedMs, long nowMs, long witnessedMs) {
        boolean staysTrue = profile().promisesBounds() && witnessedMs >= bounds.outwaitedMs();
        long knownMs = staysTrue ? Math.max(witnessedMs, askedMs) : witnessedMs;
        if (!isVouched(knownMs + MAX_REPLAY_WINDOW_MS > nowMs)) {
            return;
        }
        if (bounds.canPayTwice() && profile().promisesBounds()) {
            use.ruleOutAccountedCopies();
        }
        long untilMs = Math.min(
                Math.min(askedMs + bounds.replayWindowMs(), knownMs + MAX_REPLAY_WINDOW_MS), bounds.lastSendableMs());
        if (untilMs > nowMs) {
            become(new Replayable(untilMs));
        } else if (!mayHaveRun() || (askedMs >= bounds.outwaitedMs() && isBounded())) {
            become(new OneCopyLeft(knownMs + MAX_REPLAY_WINDOW_MS));
        } else {
            become(new LookingUp());
        }
    }

    private boolean isProved(long knownMs) {
        return (needsNoBounds() || isBounded()) && isVouched(knownMs >= madeByMs());
    }

    /** Whether a look-up is proof whatever the gateway promises of time. */
    boolean needsNoBounds() {
        return bounds.areNeedlessIn(state);
    }

    private boolean isBounded() {
        raise(profile().promisesBounds() ? Doubt.NONE : Doubt.UNPROVABLE);
        return profile().promisesBounds();
    }

    private boolean isVouched(boolean vouched) {
        if (!vouched) {
            raise(Doubt.SEARCH_BEHIND);
        } else if (doubt == Doubt.SEARCH_BEHIND) {
            doubt = Doubt.NO_OUTCOME;
        }
        return vouched;
    }

    /** An operation that shows up meanwhile still counts. */
    void failByOperator() {
        become(new FailedByOperator(withSlack(bounds.outwaitedMs())));
    }

    boolean isFailedByOperator() {
        return state instanceof FailedByOperator;
    }

    /** A pause ends when a look-up can first be proof. A look-up or its witness may just miss that moment, so the pauses then grow anew. */
    long shortenForProof(long pauseMs, long nowMs) {
        long leftMs = proofLeftMs(nowMs);
        return Math.min(pauseMs, leftMs > 0 ? leftMs : nowMs - provableAtMs() + 2 * SLACK_MS);
    }

    /** Why the call is still open, as far as that is more than having to wait its turn. */
    Doubt doubt() {
        return doubt;
    }

    private void raise(Doubt found) {
        doubt = found.compareTo(doubt) > 0 ? found : doubt;
    }

    /** @param visibleAtMs when a look-up shows whatever the old key has made */
    private void awaitNewKey(long visibleAtMs) {
        outwaitOrLeaveToOperator(Outcome.Result.KEY_DEAD, withSlack(visibleAtMs));
    }

    void becomeUnprovable() {
        become(new Unprovable());
        raise(closesKeys() ? Doubt.NONE : Doubt.UNPROVABLE);
    }

    /** Whether it could pay twice, and only the gateway or an operator can end it now. */
    boolean awaitsOperator() {
        return bounds.canPayTwice() && state instanceof Unprovable;
    }

    /** An earlier leader has left it to an operator, so long ago. */
    void resumeWaitForOperator(long waitedMs) {
        becomeUnprovable();
        isLongUnseen = waitedMs >= profile().untilVisibleMs();
    }

    /** Whether it awaits an operator, and only a gateway that broke its bounds could still show an operation. */
    boolean isLeftToOperator() {
        return isLongUnseen && awaitsOperator();
    }

    private Outcome.@Nullable Result ending() {
        return state instanceof GivenUp givenUp ? givenUp.ending() : null;
    }

    private long provableAtMs() {
        return state instanceof GivenUp givenUp ? givenUp.provableAtMs() : NEVER;
    }

    private long proofLeftMs(long nowMs) {
        return provableAtMs() == NEVER ? NEVER : Math.max(0, provableAtMs() - nowMs);
    }

    private static long withSlack(long visibleAtMs) {
        return visibleAtMs + SLACK_MS;
    }

    /** It leaves out a copy that is under way, and one that was answered with an operation. */
    boolean mayHaveRun() {
        return !(state instanceof RuledOut) && use.mayHaveRun();
    }

    /** See {@link KeyUse#mayHaveRunTwice}. */
    boolean mayHaveRunTwice() {
        return use.mayHaveRunTwice();
    }

    /** Of this leader's own. */
    boolean hasUnansweredCopy() {
        return use.hasUnansweredCopy();
    }

    static boolean movesMoney(OperationRef.Kind kind) {
        return kind != OperationRef.Kind.AUTHORIZATION && kind != OperationRef.Kind.VOID;
    }
}

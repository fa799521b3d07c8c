package pay.tessaly.engine.gateway;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.gateway.Briefing.Copies;
import pay.tessaly.engine.gateway.CallProgress.Doubt;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * Decides what may be done about a call whose key may have been used, so that it never moves money twice. It makes no
 * request and sets no timer, and its times are of one node's steady clock.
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
 * <p>A second hold is voided, a second void does nothing, and a capture's look-up doesn't lag. Refunds, reversals and
 * payouts have none of these nets. So they also outwait a search that is far behind, and once a copy of theirs has gone
 * unanswered, no rejection fails them: the two waits wouldn't fit in the minute, and no wait bounds a broken gateway.
 * The reversal of a whole capture needn't outwait the search, since the gateway declines a second one.
 */
final class CallSafety {
    private static final long SLACK_MS = 250;
    private static final long NEVER = Long.MAX_VALUE;

    /** The other half is for the search's lag, and for the time that it and the request take. */
    private static final long MAX_REPLAY_WINDOW_MS = GatewayProfile.TOLERATED_KEY_TTL_MS / 2;

    /** A call is given up once the gateway has rejected it for this long, so that a brief fault fails no payment. */
    private static final long REJECTED_FOR_GOOD_MS = 10_000;

    /** Who else may have used the key. */
    enum Origin {
        NOBODY,
        EARLIER_LEADER,
        /** A cluster that was lost, and which may have used the payment's id for other terms. */
        LOST_CLUSTER
    }

    private Origin origin;
    private final OperationRef.Kind kind;

    /** Until then, the key can't be forgotten before any request that was ever sent with it has arrived. */
    private final long keyKeptUntilMs;

    /** The weakest that has been in force since the call was taken on. */
    private GatewayProfile profile;

    private long replayUntilMs = Long.MIN_VALUE;
    private boolean replaysOnce;
    private long lastSentMs;
    private boolean copySent;
    private boolean earlierLeaderMayHaveSent;
    private boolean copyUnanswered;
    private boolean mayHaveRunTwice;
    private boolean sawStoredError;
    private boolean cannotSucceedTwice;
    private long firstRejectedMs = NEVER;

    /** What proof will make of the call. Once it is set, nothing is sent. */
    private Outcome.@Nullable Result ending;

    /** A look-up that starts at this time or later, and finds nothing, is that proof. */
    private long provableAtMs = NEVER;

    /** No copy can have made an operation, so its ending rests on no promise of the gateway's. */
    private boolean madeNothing;

    private boolean barred;
    private boolean failedByOperator;
    private Doubt doubt = Doubt.NONE;

    /**
     * It starts with a look-up, unless {@link #firstUsed} follows.
     *
     * @param lastSentMs no copy was sent after this
     */
    CallSafety(GatewayProfile profile, OperationRef.Kind kind, long lastSentMs, long keyKeptUntilMs, Origin origin) {
        this.profile = profile;
        this.kind = kind;
        this.lastSentMs = lastSentMs;
        this.keyKeptUntilMs = keyKeptUntilMs;
        this.origin = origin;
        earlierLeaderMayHaveSent = origin == Origin.EARLIER_LEADER;
    }

    /** The copy that was sent last was the first. */
    CallSafety firstUsed() {
        copySent = true;
        replayUntilMs = Math.min(keyKeptUntilMs, lastSentMs + MAX_REPLAY_WINDOW_MS);
        return this;
    }

    /** Takes the profile that is in force. What it no longer promises is dropped from a proof that is under way. */
    void goBy(GatewayProfile inForce) {
        GatewayProfile before = profile;
        boolean neededSearch = before.needsSearch(kind);
        profile = before.and(inForce);
        if (profile.equals(before)) {
            return;
        }
        replayUntilMs = Long.MIN_VALUE;
        if (provableAtMs != NEVER) {
            provableAtMs += profile.untilVisibleMs() - before.untilVisibleMs();
            provableAtMs += neededSearch == profile.needsSearch(kind) ? 0 : profile.searchMarginMs(kind);
        }
    }

    /**
     * The gateway declines every copy from now on, so none is sent or outwaited. But where no wait can prove that an earlier one made
     * nothing, a copy is sent as usual: its key answers with that operation, or with a decline.
     */
    void bar(long nowMs) {
        if (profile.promisesBounds() || !profile.needsSearch(kind)) {
            barred = true;
            ending = Outcome.Result.DECLINED;
            provableAtMs = nowMs + profile.searchMarginMs(kind);
        }
    }

    boolean maySend(long nowMs) {
        return ending == null && nowMs < replayUntilMs;
    }

    /** Whether a copy may be sent now. If so, it counts as sent. */
    boolean trySend(long nowMs) {
        if (!maySend(nowMs)) {
            return false;
        }
        replayUntilMs = replaysOnce ? Long.MIN_VALUE : replayUntilMs;
        lastSentMs = nowMs;
        copySent = true;
        mayHaveRunTwice |= copyUnanswered;
        return true;
    }

    /** Whether two copies may have reached the gateway, which makes two operations if it has dropped the key. */
    boolean mayHaveRunTwice() {
        return mayHaveRunTwice || earlierLeaderMayHaveSent;
    }

    /** What the next leader can go on from, or null. A proof that has met a search that is behind isn't passed on. */
    Briefing.@Nullable Note note(OperationRef ref, boolean copyUnderWay, long nowMs) {
        boolean neverSent = origin != Origin.NOBODY && !copySent && !earlierLeaderMayHaveSent;
        Copies copies = neverSent || madeNothing ? Copies.NONE_OF_OURS : Copies.MAY_HAVE_RUN;
        if (provableAtMs != NEVER && !failedByOperator && doubt != Doubt.SEARCH_BEHIND) {
            return new Briefing.Note(ref, copies, ending, Math.max(0, provableAtMs - nowMs));
        }
        if (!mayHaveRun() && !copyUnderWay) {
            return new Briefing.Note(ref, firstRejectedMs == NEVER ? Copies.NONE : Copies.ALL_REJECTED, null, 0);
        }
        return neverSent ? new Briefing.Note(ref, copies, null, 0) : null;
    }

    /** See {@link Briefing}. The proof leaves this leader the time to get a canary. */
    void adopt(Briefing.Note note, long nowMs) {
        if ((copySent && !note.copies().rulesOutAll())
                || failedByOperator
                || (ending != null && ending != note.ending())) {
            return;
        }
        earlierLeaderMayHaveSent &= note.copies() == Copies.MAY_HAVE_RUN;
        if (note.copies().rulesOutAll()) {
            origin = Origin.NOBODY;
            doubt = doubt == Doubt.UNPROVABLE && !copyUnanswered ? Doubt.NO_OUTCOME : doubt;
        }
        if (note.copies() == Copies.ALL_REJECTED) {
            firstRejectedMs = Math.min(firstRejectedMs, nowMs);
        }
        if (note.ending() != null) {
            long resumedMs = provableAtMs;
            madeNothing |= note.copies() != Copies.MAY_HAVE_RUN && note.ending() == Outcome.Result.DECLINED && !barred;
            stopSending(note.ending(), nowMs + Math.max(note.provableInMs(), 2 * lagMs()));
            provableAtMs = Math.min(provableAtMs, resumedMs);
        }
    }

    /** The gateway declines the call, under any key, once it has succeeded. */
    void cannotSucceedTwice() {
        cannotSucceedTwice = true;
    }

    /** Just after a stored error: the wait that it has started, if a later leader should be spared that. */
    OptionalLong longProofLeftMs(long nowMs) {
        return ending == Outcome.Result.KEY_DEAD && provableAtMs != NEVER && needsLongProof()
                ? OptionalLong.of(Math.max(0, provableAtMs - nowMs))
                : OptionalLong.empty();
    }

    /**
     * An earlier leader met the stored error, and no copy has been sent since. {@code leftMs} rests on the time of day, so
     * it decides only the margin. What the gateway promises is still waited out on this node's steady clock: the search's
     * lag, and the last copy too unless it must meet the same error. So money moves twice only if the gateway breaks its
     * word and most clocks jump ahead, both at once.
     */
    void resumeProof(long leftMs, long nowMs) {
        if (profile.promisesBounds()) {
            long promisedMs = nowMs < keyKeptUntilMs ? nowMs + 2 * lagMs() : outwaitedMs();
            stopSending(Outcome.Result.KEY_DEAD, Math.max(promisedMs, nowMs + leftMs));
        } else {
            onStoredError(nowMs);
        }
    }

    /** Just after a rejection: the wait that it has started, if no copy can have run. A later leader couldn't know that. */
    OptionalLong rejectionLeftMs(long nowMs) {
        return madeNothing ? OptionalLong.of(Math.max(0, provableAtMs - nowMs)) : OptionalLong.empty();
    }

    /** An earlier leader has given the call up, with every copy rejected. So no wait matters, and the time of day may decide it. */
    void resumeRejection(long leftMs, long nowMs) {
        madeNothing = true;
        stopSending(Outcome.Result.DECLINED, nowMs + Math.max(0, leftMs));
    }

    /**
     * The call is no longer wanted, so its key is given up. Returns whether that needs no proof. Where none is possible, only sending
     * the call again can end it.
     */
    boolean withdraw() {
        if (ending == null && mayHaveRun() && profile.promisesBounds()) {
            stopSending(Outcome.Result.KEY_DEAD, Math.max(outwaitedMs(), lastSentMs + profile.searchMarginMs(kind)));
        }
        return ending == null && !mayHaveRun();
    }

    /** Whether a canary must be searched for before the next look-up. */
    boolean awaitsCanary(AbsenceProof proof, long nowMs) {
        if (!needsWitness()) {
            return false;
        }
        return ending == null
                ? proof.awaitsCanary(lastSentMs, nowMs - MAX_REPLAY_WINDOW_MS / 2)
                : proof.awaitsCanary(provableAtMs, madeByMs());
    }

    private boolean needsWitness() {
        return mayHaveRun() && !failedByOperator && (ending != null || isIrreversible());
    }

    /** No copy runs after this. */
    private long madeByMs() {
        return provableAtMs - SLACK_MS - lagMs();
    }

    /** The settlement feed has the reference, and a look-up hasn't shown it. */
    void onSettledUnseen() {
        raise(Doubt.SEARCH_BEHIND);
    }

    /** Takes an answer to a copy that shows no operation. */
    void onSent(GatewayResult gatewayResult, long nowMs) {
        if (gatewayResult instanceof GatewayResult.Throttled) {
            return;
        }
        raise(gatewayResult == GatewayResult.Nothing.MISMATCH ? Doubt.MISMATCH : Doubt.NO_OUTCOME);
        if (gatewayResult == GatewayResult.Nothing.REJECTED) {
            onRejected();
            return;
        }
        copyUnanswered = true;
        if (gatewayResult == GatewayResult.Nothing.KEY_SPOILED && ending == null) {
            onStoredError(nowMs);
        }
    }

    /**
     * While the key is kept, a copy that is held up will meet the same error, so none is outwaited. But an error names
     * no call, and may be another's. So that short cut needs it twice, which a stored one gives.
     */
    private void onStoredError(long nowMs) {
        if (!profile.promisesBounds()) {
            stopSending(Outcome.Result.KEY_DEAD, NEVER);
            raise(Doubt.UNPROVABLE);
        } else if (needsLongProof()) {
            stopSending(
                    Outcome.Result.KEY_DEAD, Math.max(outwaitedMs(), nowMs + GatewayProfile.TOLERATED_SEARCH_LAG_MS));
        } else if (nowMs >= keyKeptUntilMs) {
            stopSending(Outcome.Result.KEY_DEAD, outwaitedMs());
        } else if (sawStoredError) {
            stopSending(Outcome.Result.KEY_DEAD, nowMs + lagMs());
        }
        sawStoredError = true;
    }

    /**
     * Just after a rejection, which may only mean that a lost cluster has used the key for other terms. Its requests were outwaited
     * before this call could open, so a look-up decides on a new key as soon as this cluster's are too.
     */
    void giveUpLostKey(long nowMs) {
        if (ending == null && profile.promisesBounds()) {
            stopSending(Outcome.Result.KEY_DEAD, copyUnanswered || earlierLeaderMayHaveSent ? outwaitedMs() : nowMs);
        }
    }

    /** It says nothing of earlier copies, so a look-up comes next. */
    private void onRejected() {
        firstRejectedMs = Math.min(firstRejectedMs, lastSentMs);
        replayUntilMs = Long.MIN_VALUE;
        if (lastSentMs - firstRejectedMs < REJECTED_FOR_GOOD_MS) {
            return;
        }
        if (mayHaveRun() && (isIrreversible() || !profile.promisesBounds())) {
            raise(Doubt.UNPROVABLE);
        } else {
            madeNothing = !mayHaveRun();
            stopSending(Outcome.Result.DECLINED, outwaitedMs());
        }
    }

    /**
     * Takes a look-up's answer that shows no operation. Returns the call's outcome if that is now proved.
     *
     * @param vouchedMs see {@link AbsenceProof#vouchedMs}
     */
    Outcome.@Nullable Result onLookedUp(
            GatewayResult gatewayResult, long askedMs, long nowMs, long replayWindowMs, long vouchedMs) {
        boolean absent = gatewayResult == GatewayResult.Nothing.NOT_FOUND;
        if (gatewayResult == GatewayResult.Nothing.REFERENCE_TAKEN && !copyUnanswered && !earlierLeaderMayHaveSent) {
            // No copy of this call can have made that operation, so it is of an earlier use of the id.
            absent = true;
            madeNothing = true;
            if (ending == null || (kind == OperationRef.Kind.CAPTURE && ending == Outcome.Result.KEY_DEAD)) {
                stopSending(Outcome.Result.DECLINED, outwaitedMs());
            }
        } else if (gatewayResult == GatewayResult.Nothing.REFERENCE_TAKEN
                || gatewayResult == GatewayResult.Nothing.MISMATCH) {
            raise(Doubt.MISMATCH);
        } else if (!absent && !(gatewayResult instanceof GatewayResult.Throttled)) {
            raise(Doubt.NO_OUTCOME);
        }
        if (failedByOperator) {
            return gatewayResult.isAnswer() && askedMs >= provableAtMs ? ending : null;
        }
        long knownMs = needsWitness() ? Math.min(vouchedMs, nowMs) : nowMs;
        if (absent && ending == null) {
            allowReplay(askedMs, nowMs, replayWindowMs, knownMs);
        }
        return absent && askedMs >= provableAtMs && isProved(knownMs) ? ending : null;
    }

    /**
     * Where keys are kept too briefly for that, one copy may still go once no other can be under way, since it is then as good as the first.
     *
     * @param knownMs nothing was made until then
     */
    private void allowReplay(long askedMs, long nowMs, long replayWindowMs, long knownMs) {
        if (!isVouched(knownMs + MAX_REPLAY_WINDOW_MS > nowMs)) {
            return;
        }
        boolean isTransfer = kind == OperationRef.Kind.REFUND || kind == OperationRef.Kind.PAYOUT;
        if (origin == Origin.LOST_CLUSTER && isTransfer && profile.promisesBounds()) {
            // The resume has outwaited its requests, so this look-up proves that they made nothing.
            origin = Origin.NOBODY;
        }
        replayUntilMs = Math.min(askedMs + replayWindowMs, knownMs + MAX_REPLAY_WINDOW_MS);
        replaysOnce = replayUntilMs <= nowMs;
        if (replaysOnce && (!mayHaveRun() || (askedMs >= outwaitedMs() && isBounded()))) {
            replayUntilMs = knownMs + MAX_REPLAY_WINDOW_MS;
        }
    }

    private boolean isProved(long knownMs) {
        boolean needsNoBounds = madeNothing || (barred && !profile.needsSearch(kind));
        return (needsNoBounds || isBounded()) && isVouched(knownMs >= madeByMs());
    }

    private boolean isBounded() {
        raise(profile.promisesBounds() ? Doubt.NONE : Doubt.UNPROVABLE);
        return profile.promisesBounds();
    }

    private boolean isVouched(boolean vouched) {
        if (!vouched) {
            raise(Doubt.SEARCH_BEHIND);
        } else if (doubt == Doubt.SEARCH_BEHIND) {
            doubt = Doubt.NO_OUTCOME;
        }
        return vouched;
    }

    /** An operator's word stands in for proof. Copies are still outwaited, a look-up must still be answered, and an operation that shows up still counts. */
    void failByOperator() {
        failedByOperator = true;
        stopSending(Outcome.Result.DECLINED, outwaitedMs());
    }

    boolean isFailedByOperator() {
        return failedByOperator;
    }

    /** A pause ends when a look-up can first be proof. */
    long shortenForProof(long pauseMs, long nowMs) {
        return provableAtMs > nowMs && provableAtMs < nowMs + pauseMs ? provableAtMs - nowMs : pauseMs;
    }

    /** Why the call is still open, as far as that is more than having to wait its turn. */
    Doubt doubt() {
        return doubt;
    }

    private void raise(Doubt found) {
        doubt = found.compareTo(doubt) > 0 ? found : doubt;
    }

    private void stopSending(Outcome.Result result, long visibleAtMs) {
        ending = result;
        provableAtMs = visibleAtMs == NEVER ? NEVER : visibleAtMs + SLACK_MS;
    }

    /** By then, a look-up shows whatever any copy has made. */
    private long outwaitedMs() {
        return lastSentMs + profile.inFlightMs() + lagMs();
    }

    private long lagMs() {
        return profile.needsSearch(kind) ? profile.searchLagMs() : 0;
    }

    /** It leaves out a copy that is under way, and one that was answered with an operation. */
    boolean mayHaveRun() {
        return !madeNothing && (copyUnanswered || origin != Origin.NOBODY);
    }

    /** Of this leader's own. */
    boolean hasUnansweredCopy() {
        return copyUnanswered;
    }

    private boolean needsLongProof() {
        return isIrreversible() && !cannotSucceedTwice;
    }

    /** Whether a second operation would move money, and only a search can rule the first out. */
    private boolean isIrreversible() {
        return movesMoney(kind) && profile.needsSearch(kind);
    }

    static boolean movesMoney(OperationRef.Kind kind) {
        return kind != OperationRef.Kind.AUTHORIZATION && kind != OperationRef.Kind.VOID;
    }
}

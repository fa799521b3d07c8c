package pay.tessaly.engine.gateway;

import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * What a gateway's profile says of the copies under one call's key: until when one may be sent, and from when all of them show.
 *
 * @param fitsTwice see {@link LongProofs#fitsTwice}
 * @param replayWindowMs for this long after the key's first use, a copy arrives before the key is forgotten
 */
record KeyBounds(GatewayProfile profile, OperationRef.Kind kind, boolean fitsTwice, KeyUse use, long replayWindowMs) {
    boolean canPayTwice() {
        return profile.canPayTwice(kind, fitsTwice);
    }

    /**
     * Whether a second operation moves nothing, however late the first comes. Its next key then needs no bounds. A capture never
     * counts: its second key may be declined, and the first may still take the money after that has been shown.
     */
    boolean isHarmlessTwice() {
        return switch (kind) {
            case AUTHORIZATION, VOID -> true;
            case CAPTURE -> false;
            case REVERSAL, REFUND, PAYOUT -> !fitsTwice;
        };
    }

    /** Whether an empty look-up may fail a call that may have run. A hold that shows up later is voided. */
    boolean mayFailUnseen() {
        return profile.promisesBounds() || kind == OperationRef.Kind.AUTHORIZATION;
    }

    /** Whether a look-up is proof in this state whatever the gateway promises of time. */
    boolean areNeedlessIn(CallState state) {
        return switch (state) {
            case CallState.RuledOut _ -> true;
            case CallState.Outwaiting waiting ->
                waiting.ending() == Outcome.Result.KEY_DEAD
                        ? isHarmlessTwice()
                        : kind == OperationRef.Kind.AUTHORIZATION;
            case CallState.HoldVoided _ -> !profile.needsSearch(kind);
            default -> false;
        };
    }

    /** Whether a second operation would move money, and only a search can rule the first out. */
    boolean isIrreversible() {
        return CallSafety.movesMoney(kind) && profile.needsSearch(kind);
    }

    /** A later copy could meet a gateway that has forgotten the key, and whose search has missed what an earlier copy made. */
    long lastSendableMs() {
        boolean isInDoubt = use.mayHaveRun() && !(profile.promisesBounds() && use.onlyAccountedCopiesMayHaveRun());
        return canPayTwice() && isInDoubt ? keyKeptUntilMs() : CallState.NEVER;
    }

    /** Until then, the key can't be forgotten before every copy that was sent with it has arrived. */
    long keyKeptUntilMs() {
        return use.firstSentMs() + replayWindowMs;
    }

    /** By then, a look-up shows whatever any copy has made. */
    long outwaitedMs() {
        return use.mayBeHeldUp() ? use.lastSentMs() + profile.inFlightMs() + lagMs() : use.lastSentMs() + lagMs();
    }

    long searchOutwaitedMs() {
        return Math.max(outwaitedMs(), use.lastSentMs() + profile.searchMarginMs(kind));
    }

    long lagMs() {
        return profile.needsSearch(kind) ? profile.searchLagMs() : 0;
    }
}

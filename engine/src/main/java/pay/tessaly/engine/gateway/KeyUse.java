package pay.tessaly.engine.gateway;

import pay.tessaly.engine.gateway.Briefing.Copies;
import pay.tessaly.engine.gateway.CallSafety.Origin;

/** What one leader knows of the copies that have been sent under a call's key: its own, and those of others. */
final class KeyUse {
    /** It only ever moves down this list. A copy that is under way, or was answered with an operation, leaves no doubt. */
    private enum Own {
        NONE_SENT,
        /** The gateway rejected each, or was too busy for it. */
        ALL_REFUSED,
        ONE_MAY_HAVE_RUN,
        TWO_MAY_HAVE_RUN
    }

    /** Whose copies may have run, beside this leader's. */
    private enum Others {
        EARLIER_LEADER,
        /** The last leader says that none of this cluster's has run. It couldn't speak for a lost cluster. */
        NONE_OF_THIS_CLUSTER,
        /** Its copies were outwaited before the call was taken on. */
        LOST_CLUSTER,
        /** See {@link Origin#ACCOUNTED_FOR}. */
        ACCOUNTED_FOR,
        NOBODY
    }

    private Own own = Own.NONE_SENT;
    private Others others;
    private long firstSentMs;
    private long lastSentMs;
    private boolean hasReplayedError;
    private long firstRejectedMs = CallState.NEVER;
    private int storedErrors;

    /** No copy was sent before the first time, or after the second. */
    KeyUse(Origin origin, long firstSentMs, long lastSentMs) {
        this.firstSentMs = firstSentMs;
        this.lastSentMs = lastSentMs;
        others = switch (origin) {
            case NOBODY -> Others.NOBODY;
            case EARLIER_LEADER -> Others.EARLIER_LEADER;
            case LOST_CLUSTER -> Others.LOST_CLUSTER;
            case ACCOUNTED_FOR -> Others.ACCOUNTED_FOR;
        };
    }

    void sent(long nowMs) {
        firstSentMs = mayHaveRun() ? firstSentMs : nowMs;
        lastSentMs = nowMs;
        reach(hasUnansweredCopy() ? Own.TWO_MAY_HAVE_RUN : Own.ALL_REFUSED);
    }

    /**
     * The last copy got no answer, or one that doesn't say what the key did.
     *
     * @param isReplay it got the error that this very key had stored
     */
    void unanswered(boolean isReplay) {
        reach(Own.ONE_MAY_HAVE_RUN);
        hasReplayedError |= isReplay;
    }

    /** An earlier leader has had such an answer. */
    void hearOfReplayedError() {
        hasReplayedError = true;
    }

    /** Whether a copy may be held up, and run later. One whose key has stored an error only meets that. */
    boolean mayBeHeldUp() {
        return !hasReplayedError;
    }

    private void reach(Own next) {
        own = next.compareTo(own) > 0 ? next : own;
    }

    /** Returns how many copies have met the gateway's own error. */
    int metStoredError() {
        return ++storedErrors;
    }

    /** Returns for how long the gateway has been rejecting the call. */
    long rejected() {
        firstRejectedMs = Math.min(firstRejectedMs, lastSentMs);
        return lastSentMs - firstRejectedMs;
    }

    /** The rejection has a known cause that won't pass. */
    void rejectedForGood() {
        firstRejectedMs = Long.MIN_VALUE / 2;
    }

    /** Takes the last leader's word. */
    void hear(Copies copies, long nowMs) {
        others = switch (copies) {
            case MAY_HAVE_RUN, FIRST_UNDER_WAY -> others;
            case NONE_OF_OURS, ONLY_MARKED -> others == Others.EARLIER_LEADER ? Others.NONE_OF_THIS_CLUSTER : others;
            case NONE, ALL_REJECTED -> Others.NOBODY;
        };
        if (copies == Copies.ALL_REJECTED) {
            firstRejectedMs = Math.min(firstRejectedMs, nowMs);
        }
    }

    /** The gateway has rejected a copy, perhaps because it has the key from a lost cluster. */
    void suspectLostCluster() {
        others = others == Others.NOBODY ? Others.LOST_CLUSTER : others;
    }

    /** Neither a look-up nor the feed has anything of a lost cluster's. */
    void ruleOutAccountedCopies() {
        others = others == Others.ACCOUNTED_FOR ? Others.NOBODY : others;
    }

    boolean onlyAccountedCopiesMayHaveRun() {
        return others == Others.ACCOUNTED_FOR && !hasUnansweredCopy();
    }

    /** No copy that may have run was sent before this. */
    long firstSentMs() {
        return firstSentMs;
    }

    long lastSentMs() {
        return lastSentMs;
    }

    boolean hasSentCopy() {
        return own != Own.NONE_SENT;
    }

    boolean hasUnansweredCopy() {
        return own.compareTo(Own.ONE_MAY_HAVE_RUN) >= 0;
    }

    boolean wasRejected() {
        return firstRejectedMs != CallState.NEVER;
    }

    /** Whether anybody's copy may have run. */
    boolean mayHaveRun() {
        return hasUnansweredCopy() || others != Others.NOBODY;
    }

    /** Whether a copy of this cluster's may have run. */
    boolean oursMayHaveRun() {
        return hasUnansweredCopy() || others == Others.EARLIER_LEADER;
    }

    /** Whether two copies may have reached the gateway, which makes two operations if it has dropped the key. */
    boolean mayHaveRunTwice() {
        return own == Own.TWO_MAY_HAVE_RUN || others == Others.EARLIER_LEADER;
    }

    /** Whether the only copies that may have run are a lost cluster's, and this leader has sent none. */
    boolean onlyLostClusterMayHaveSent() {
        return !hasSentCopy() && others != Others.EARLIER_LEADER && others != Others.NOBODY;
    }
}

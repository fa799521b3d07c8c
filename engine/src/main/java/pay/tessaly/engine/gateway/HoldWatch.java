package pay.tessaly.engine.gateway;

import org.jspecify.annotations.Nullable;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.Step;

/** Paces the searches for one checkout's spare holds at one gateway, and says when they have gone on for long enough. */
final class HoldWatch {
    static final long MIN_PAUSE_MS = 10_000;

    private static final long WATCH_MS = 900_000;

    /** A key that was only sent again gets one search, late enough for a copy and a search that are both far behind. */
    private static final long TWIN_WATCH_MS = 180_000;

    /** A search that stays behind prolongs a watch, up to this. */
    private static final long LONGEST_WATCH_MS = 4 * WATCH_MS;

    /** A gateway that keeps failing to close a checkout's keys is searched like any other. */
    private static final int MOST_CLOSINGS = 10;

    enum State {
        WATCHING,
        OVER,
        /** No spare hold is left, and none can come. */
        CLOSED
    }

    private final CallDispatcher dispatcher;
    final HoldSearch search;
    State state = State.WATCHING;
    long dueMs;
    private long sinceMs;
    private int closings;
    private @Nullable AbsenceProof absence;

    HoldWatch(CallDispatcher dispatcher, HoldSearch search, long sinceMs) {
        this.dispatcher = dispatcher;
        this.search = search;
        this.sinceMs = sinceMs;
        dueMs = sinceMs;
    }

    boolean isDue(long nowMs) {
        return state == State.WATCHING && dueMs <= nowMs;
    }

    /**
     * Returns whether it made a request.
     *
     * @param isLater one answer is enough, as for the {@link LaterSearches}
     */
    boolean visit(Checkout checkout, boolean isLater, long nowMs) {
        dueMs = nowMs + MIN_PAUSE_MS;
        if (isLater && isGone(nowMs)) {
            state = State.OVER;
            return false;
        }
        if (!search.isAbandonedBy(checkout)) {
            if (checkout.steps().authorization().isOpen()) {
                // The checkout may yet adopt any hold.
                return false;
            }
        } else if (search.scheduler.health().isSilent(nowMs)) {
            // What was sent to it may run only when it is back, so the time counts from then.
            sinceMs = nowMs;
            state = isLater || dispatcher.gateways().roster().isClosed(search.scheduler.place()) ? State.OVER : state;
            return false;
        }
        if (profile().has(GatewayProfile.Feature.CLOSES_KEYS) && closings < MOST_CLOSINGS) {
            closings++;
            search.closeKeys(checkout, () -> state = State.CLOSED);
        } else if (isLater) {
            search.search(checkout, _ -> state = State.OVER);
        } else {
            watchClosely(checkout, nowMs);
        }
        return true;
    }

    /**
     * A gateway that is out of use may never answer again. Its searches would then take every place of {@link LaterSearches#MAX_DUE},
     * and spare holds at the other gateways would stay on their cards.
     */
    private boolean isGone(long nowMs) {
        GatewayRoster roster = dispatcher.gateways().roster();
        int place = search.scheduler.place();
        return roster.isClosed(place) || (roster.isRetired(place) && nowMs - sinceMs >= LONGEST_WATCH_MS);
    }

    private void watchClosely(Checkout checkout, long askedMs) {
        Step own = checkout.steps().authorization();
        boolean isAbandoned = search.isAbandonedBy(checkout);
        boolean hasNoHoldHere = isAbandoned || own.operation().isEmpty();
        boolean gaveKeyUp = own.attempt() > 1 || hasNoHoldHere;
        long twinWatchMs = TWIN_WATCH_MS + profile().extraWaitMs();
        // The time of day keeps a shard that often changes hands from putting its search off for ever.
        boolean isRecent = dispatcher.loop().wallMs() - checkout.changedAtMs() < 2 * twinWatchMs;
        if (!gaveKeyUp && isRecent && askedMs < sinceMs + twinWatchMs) {
            dueMs = sinceMs + twinWatchMs;
            return;
        }
        long endMs = sinceMs + (gaveKeyUp || !profile().promisesBounds() ? WATCH_MS : twinWatchMs);
        AbsenceProof proof = absence == null ? dispatcher.absenceProof(search.authorizationOf(checkout)) : absence;
        absence = proof;
        proof.afterCanaries(
                endMs - profile().searchLagMs(),
                () -> search.search(checkout, answer -> {
                    long watchedMs = askedMs - sinceMs;
                    if (isAbandoned && watchedMs < profile().untilVisibleMs()) {
                        // Here a hold is no breach of the gateway's promises, and may come at any moment.
                        return;
                    }
                    if (askedMs < endMs) {
                        dueMs = Math.min(endMs, sinceMs + 3 * watchedMs);
                    } else if (watchedMs >= LONGEST_WATCH_MS
                            || (proof.vouchedMs() >= endMs
                                    && (answer.isOperation() || hasNoHoldHere || !own.hasSucceeded()))) {
                        state = State.OVER;
                    }
                }));
    }

    private GatewayProfile profile() {
        return search.scheduler.gateway().profile();
    }
}

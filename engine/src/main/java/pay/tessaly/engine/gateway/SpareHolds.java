package pay.tessaly.engine.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LaterSearches;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Step;

/**
 * Goes on searching for the authorization of a key that was given up, or that the gateway may have dropped between two
 * copies, and releases one that turns up. Every other kind of operation shows in the settlement feed, where a late one
 * becomes a break.
 *
 * <p>A checkout is first watched closely. The shard's state names it meanwhile, and a new leader starts that time anew. Then come
 * its {@link LaterSearches}. At a gateway that closes keys, closing them ends both.
 */
public final class SpareHolds {
    private static final long WATCH_MS = 900_000;

    /** A key that was only sent again gets one search, late enough for a copy and a search that are both far behind. */
    private static final long TWIN_WATCH_MS = 180_000;

    /** A search that stays behind prolongs a watch, up to this. */
    private static final long LONGEST_WATCH_MS = 4 * WATCH_MS;

    /** The searches of a pass are these shares of all watches at least, so that no backlog grows without end. */
    private static final int PASSES_FOR_ALL = 60;

    private static final int BUSY_PASSES_FOR_ALL = 900;
    private static final long PASS_EVERY_MS = 1000;
    private static final long MIN_PAUSE_MS = 10_000;
    private static final int SEARCHES_PER_PASS = 100;
    private static final long WAKE_BELOW_BACKLOG_MS = 100;

    /** A gateway that keeps failing to close a checkout's keys is searched like any other. */
    private static final int MOST_CLOSINGS = 10;

    private static final class Watch {
        final long sinceMs;
        final HoldSearch search;
        long dueMs;
        int closings;

        @Nullable
        AbsenceProof absence;

        Watch(long sinceMs, long dueMs, HoldSearch search) {
            this.sinceMs = sinceMs;
            this.dueMs = dueMs;
            this.search = search;
        }
    }

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final Map<String, Watch> watches = new HashMap<>();
    private final LaterSearches later;
    private final Map<String, Watch> laterWatches = new HashMap<>();
    private long nextPassMs = Long.MIN_VALUE;

    public SpareHolds(Orchestrator orchestrator, LaterSearches later, CallDispatcher dispatcher) {
        this.later = later;
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
        dispatcher.onPossibleTwin(this::watchForTwin);
        dispatcher.onHoldShown(this::watchIfSpare);
    }

    private void watchForTwin(String id) {
        if (orchestrator.level().atLeast(FeatureLevel.V0_3)) {
            dispatcher.commit(new CheckoutCommand.WatchHold(id));
        }
    }

    /** A spare hold starts its checkout's watch anew, however late it shows. */
    private void watchIfSpare(Outcome hold) {
        String id = hold.ref().owner();
        if (orchestrator.find(id) instanceof Checkout checkout
                && !checkout.steps().authorization().isOpen()
                && !checkout.steps().authorization().operation().equals(hold.operation())) {
            watches.remove(id);
            watchForTwin(id);
        }
    }

    /** The void that releases a checkout's hold as a spare one. */
    public static OperationRef voidOf(String checkout, String hold) {
        return new OperationRef(Kind.VOID, checkout, SpareHold.nameOf(hold), 1);
    }

    public void tick() {
        if (!dispatcher.mayCall()) {
            return;
        }
        if (later.hasMoreToWake(dispatcher.loop().wallMs())
                && dispatcher.leader().backlogMs() < WAKE_BELOW_BACKLOG_MS) {
            dispatcher.leader().propose(LaterSearches.wake());
        }
        long nowMs = dispatcher.loop().nowMs();
        if (nowMs >= nextPassMs) {
            nextPassMs = nowMs + PASS_EVERY_MS;
            pass(nowMs);
        }
    }

    private void pass(long nowMs) {
        watches.keySet().retainAll(orchestrator.watchedHolds());
        laterWatches.keySet().retainAll(later.due().keySet());
        int room = dispatcher.gateways().at(0).capacity().mustQueue(Priority.VOID)
                ? 1 + watches.size() / BUSY_PASSES_FOR_ALL
                : SEARCHES_PER_PASS + watches.size() / PASSES_FOR_ALL;
        for (String id : orchestrator.watchedHolds()) {
            Watch watch = watches.computeIfAbsent(
                    id, _ -> new Watch(nowMs, nowMs + MIN_PAUSE_MS, new HoldSearch(dispatcher, List.of())));
            if (watch.dueMs <= nowMs && room > 0) {
                room--;
                visit(id, watch, checkout -> watchClosely(checkout, watch, nowMs), () -> endWatch(id, watch, true));
            }
        }
        for (Map.Entry<String, LaterSearches.Search> due : later.due().entrySet()) {
            String id = due.getKey();
            Watch watch = laterWatches.computeIfAbsent(
                    id,
                    _ -> new Watch(
                            nowMs,
                            nowMs,
                            new HoldSearch(dispatcher, due.getValue().released())));
            if (watch.dueMs <= nowMs && room > 0) {
                room--;
                visit(
                        id,
                        watch,
                        checkout -> watch.search.search(checkout, _ -> setNextSearch(id, watch, false)),
                        () -> setNextSearch(id, watch, true));
            }
        }
    }

    /** @param onceClosed runs in place of the search, when no spare hold is left and none can come */
    private void visit(String id, Watch watch, Consumer<Checkout> search, Runnable onceClosed) {
        watch.dueMs = dispatcher.loop().nowMs() + MIN_PAUSE_MS;
        // While its own authorization is open, the checkout may yet adopt any hold.
        if (!(orchestrator.find(id) instanceof Checkout checkout)
                || checkout.steps().authorization().isOpen()) {
            return;
        }
        if (!profile(checkout).has(GatewayProfile.Feature.CLOSES_KEYS) || watch.closings >= MOST_CLOSINGS) {
            search.accept(checkout);
        } else {
            watch.closings++;
            watch.search.closeKeys(checkout, onceClosed);
        }
    }

    private void watchClosely(Checkout checkout, Watch watch, long askedMs) {
        Step own = checkout.steps().authorization();
        boolean gaveKeyUp = own.attempt() > 1 || own.operation().isEmpty();
        long twinWatchMs = TWIN_WATCH_MS + profile(checkout).extraWaitMs();
        // The time of day keeps a shard that often changes hands from putting its search off for ever.
        boolean isRecent = dispatcher.loop().wallMs() - checkout.changedAtMs() < 2 * twinWatchMs;
        if (!gaveKeyUp && isRecent && askedMs < watch.sinceMs + twinWatchMs) {
            watch.dueMs = watch.sinceMs + twinWatchMs;
            return;
        }
        long endMs = watch.sinceMs + (gaveKeyUp || !profile(checkout).promisesBounds() ? WATCH_MS : twinWatchMs);
        AbsenceProof absence =
                watch.absence == null ? dispatcher.absenceProof(HoldSearch.authorizationOf(checkout)) : watch.absence;
        watch.absence = absence;
        absence.afterCanaries(
                endMs - profile(checkout).searchLagMs(),
                () -> watch.search.search(checkout, answer -> {
                    long watchedMs = askedMs - watch.sinceMs;
                    if (askedMs < endMs) {
                        watch.dueMs = Math.min(endMs, watch.sinceMs + 3 * watchedMs);
                    } else if (watchedMs >= LONGEST_WATCH_MS
                            || (absence.vouchedMs() >= endMs
                                    && (answer.isOperation() || own.operation().isEmpty()))) {
                        endWatch(checkout.key(), watch, false);
                    }
                }));
    }

    /** The later searches are set first, so that no crash leaves a checkout with neither. */
    private void endWatch(String id, Watch watch, boolean conclusive) {
        if (!conclusive && orchestrator.level().atLeast(PartTag.LATER_SEARCHES.since())) {
            setNextSearch(id, watch, false);
        }
        dispatcher.leader().propose(new CheckoutCommand.EndHoldWatch(id));
    }

    private void setNextSearch(String id, Watch watch, boolean conclusive) {
        dispatcher.leader().propose(LaterSearches.searched(id, watch.search.released(), conclusive));
    }

    private GatewayProfile profile(Checkout checkout) {
        return dispatcher.gateways().of(checkout).gateway().profile();
    }
}

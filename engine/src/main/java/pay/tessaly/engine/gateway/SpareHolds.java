package pay.tessaly.engine.gateway;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LaterSearches;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;

/**
 * Goes on searching for the authorization of a key that was given up, or that the gateway may have dropped between two
 * copies, or that was left behind by a failover, and releases one that turns up. Every other kind of operation shows in the settlement feed, where a late one
 * becomes a break.
 *
 * <p>A checkout is first watched closely. The shard's state names it meanwhile, and a new leader starts that time anew. Then come
 * its {@link LaterSearches}. At a gateway that closes keys, closing them ends both.
 */
public final class SpareHolds {

    /** The searches of a pass are these shares of all watches at least, so that no backlog grows without end. */
    private static final int PASSES_FOR_ALL = 30;

    private static final int BUSY_PASSES_FOR_ALL = 900;
    private static final long PASS_EVERY_MS = 1000;

    private static final int SEARCHES_PER_PASS = 100;
    private static final int LATER_FIRST_EVERY = 10;
    private static final long WAKE_BELOW_BACKLOG_MS = 100;

    /** A gateway that one of a checkout's payment attempts has been at. */
    private record Spot(int attempt, int place) {}

    /** One checkout's. */
    private static final class Watch {
        final long sinceMs;
        final List<String> releasedBefore;
        final Map<Spot, HoldWatch> byPlace = new LinkedHashMap<>();

        /** Until the checkout is first read. */
        long firstDueMs;

        /** While another card may follow, the checkout is read again for that one's gateways, however long the others' pauses are. */
        long nextAttemptDueMs = Long.MAX_VALUE;

        Watch(long sinceMs, long firstDueMs, List<String> releasedBefore) {
            this.sinceMs = sinceMs;
            this.firstDueMs = firstDueMs;
            this.releasedBefore = releasedBefore;
        }

        boolean canGoOn(long nowMs, IntPredicate hasRoom) {
            return byPlace.values().stream().noneMatch(each -> each.isDue(nowMs))
                    || byPlace.entrySet().stream()
                            .anyMatch(each -> each.getValue().isDue(nowMs) && hasRoom.test(each.getKey().place));
        }

        /** One that is over is due at once, to be ended. */
        long dueMs() {
            long dueMs = Long.MAX_VALUE;
            for (HoldWatch each : byPlace.values()) {
                dueMs = each.state == HoldWatch.State.WATCHING ? Math.min(dueMs, each.dueMs) : dueMs;
            }
            return dueMs == Long.MAX_VALUE ? firstDueMs : Math.min(dueMs, nextAttemptDueMs);
        }
    }

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final Map<String, Watch> watches = new LinkedHashMap<>();
    private final LaterSearches later;
    private final Map<String, Watch> laterWatches = new LinkedHashMap<>();
    private final SearchTurns turns;
    private long passes;
    private long nextPassMs = Long.MIN_VALUE;

    public SpareHolds(Orchestrator orchestrator, LaterSearches later, CallDispatcher dispatcher) {
        this.later = later;
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
        turns = new SearchTurns(dispatcher);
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
                && (!checkout.abandoned().isEmpty()
                        || !hold.ref().part().equals(checkout.steps().attemptPart())
                        || (!checkout.steps().authorization().isOpen()
                                && !checkout.steps().authorization().operation().equals(hold.operation())))) {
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
        orchestrator
                .watchedHolds()
                .forEach(id ->
                        watches.computeIfAbsent(id, _ -> new Watch(nowMs, nowMs + HoldWatch.MIN_PAUSE_MS, List.of())));
        later.due()
                .forEach((id, search) ->
                        laterWatches.computeIfAbsent(id, _ -> new Watch(nowMs, nowMs, search.released())));
        boolean laterGoFirst = ++passes % LATER_FIRST_EVERY == 0;
        int visited = visitDue(laterGoFirst, mostSearches());
        visitDue(!laterGoFirst, mostSearches() - visited);
        turns.endPass(1 + watches.size() / BUSY_PASSES_FOR_ALL);
    }

    /** The longest due go first, and one whose gateways have no room keeps its turn. Returns how many it has visited. */
    private int visitDue(boolean isLater, int most) {
        long nowMs = dispatcher.loop().nowMs();
        List<Map.Entry<String, Watch>> due = (isLater ? laterWatches : watches)
                .entrySet().stream()
                        .filter(each -> each.getValue().dueMs() <= nowMs)
                        .sorted(Comparator.comparingLong(each -> each.getValue().dueMs()))
                        .toList();
        int visited = 0;
        for (Map.Entry<String, Watch> each : due) {
            if (visited < most && each.getValue().canGoOn(nowMs, turns::hasRoom)) {
                visit(each.getKey(), each.getValue(), isLater);
                visited++;
            }
        }
        return visited;
    }

    private int mostSearches() {
        return SEARCHES_PER_PASS + watches.size() / PASSES_FOR_ALL;
    }

    private void visit(String id, Watch watch, boolean isLater) {
        long nowMs = dispatcher.loop().nowMs();
        Saga found;
        try {
            found = orchestrator.find(id);
        } catch (Evicted _) {
            // It stays due, and the next pass finds it.
            return;
        }
        if (!(found instanceof Checkout checkout)) {
            watch.firstDueMs = nowMs + HoldWatch.MIN_PAUSE_MS;
            return;
        }
        boolean mayGoOn = checkout.order().allowsAttempts() && checkout.phase() == Checkout.Phase.AUTHORIZING;
        watch.nextAttemptDueMs = mayGoOn ? nowMs + HoldWatch.MIN_PAUSE_MS : Long.MAX_VALUE;
        spotsOf(checkout).forEach(spot -> {
            int place = spot.place;
            GatewayScheduler gateway = dispatcher.gateways().at(place);
            HoldWatch there = watch.byPlace.computeIfAbsent(
                    spot,
                    _ -> new HoldWatch(
                            dispatcher,
                            new HoldSearch(dispatcher, gateway, spot.attempt, watch.releasedBefore),
                            spot.attempt == 1 ? watch.sinceMs : nowMs));
            if (there.isDue(nowMs) && turns.hasRoom(place) && there.visit(checkout, isLater, nowMs)) {
                turns.asked(place);
            }
        });
        if (watch.byPlace.values().stream().noneMatch(each -> each.state == HoldWatch.State.WATCHING)) {
            watch.firstDueMs = nowMs + HoldWatch.MIN_PAUSE_MS;
            end(id, watch, isLater);
        }
    }

    private List<Spot> spotsOf(Checkout checkout) {
        List<GatewaySet> byAttempt = dispatcher.gateways().triedBy(checkout);
        return IntStream.range(0, byAttempt.size())
                .boxed()
                .flatMap(index -> byAttempt.get(index).places().mapToObj(place -> new Spot(index + 1, place)))
                .toList();
    }

    /** The later searches are set first, so that no crash leaves a checkout with neither. */
    private void end(String id, Watch watch, boolean isLater) {
        boolean conclusive = watch.byPlace.values().stream().allMatch(each -> each.state == HoldWatch.State.CLOSED);
        if (isLater || (!conclusive && orchestrator.level().atLeast(PartTag.LATER_SEARCHES.since()))) {
            List<String> released = watch.byPlace.values().stream()
                    .flatMap(each -> each.search.released().stream())
                    .distinct()
                    .toList();
            dispatcher.leader().propose(LaterSearches.searched(id, released, conclusive));
        }
        if (!isLater) {
            dispatcher.leader().propose(new CheckoutCommand.EndHoldWatch(id));
        }
    }
}

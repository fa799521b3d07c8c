package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LaterSearches;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.part.PartTag;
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
    private static final long WAKE_BELOW_BACKLOG_MS = 100;

    /** One checkout's, by the place of each gateway that it has been at. */
    private static final class Watch {
        final long sinceMs;
        final List<String> releasedBefore;
        final Map<Integer, HoldWatch> byPlace = new TreeMap<>();

        /** Until the checkout is first read. */
        long firstDueMs;

        Watch(long sinceMs, long firstDueMs, List<String> releasedBefore) {
            this.sinceMs = sinceMs;
            this.firstDueMs = firstDueMs;
            this.releasedBefore = releasedBefore;
        }

        /** One that is over is due at once, to be ended. */
        long dueMs() {
            long dueMs = Long.MAX_VALUE;
            for (HoldWatch each : byPlace.values()) {
                dueMs = each.state == HoldWatch.State.WATCHING ? Math.min(dueMs, each.dueMs) : dueMs;
            }
            return dueMs == Long.MAX_VALUE ? firstDueMs : dueMs;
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
                && (!checkout.abandoned().isEmpty()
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
        Map<Integer, Integer> asked = new HashMap<>();
        List<Map.Entry<String, Watch>> due = new ArrayList<>();
        for (String id : orchestrator.watchedHolds()) {
            Watch watch = watches.computeIfAbsent(id, _ -> new Watch(nowMs, nowMs + HoldWatch.MIN_PAUSE_MS, List.of()));
            if (watch.dueMs() <= nowMs) {
                due.add(Map.entry(id, watch));
            }
        }
        due.stream()
                .sorted(Comparator.comparingLong(each -> each.getValue().dueMs()))
                .limit(mostSearches())
                .forEachOrdered(each -> visit(each.getKey(), each.getValue(), false, asked));
        later.due().entrySet().stream()
                .map(each -> Map.entry(
                        each.getKey(),
                        laterWatches.computeIfAbsent(
                                each.getKey(),
                                _ -> new Watch(nowMs, nowMs, each.getValue().released()))))
                .filter(each -> each.getValue().dueMs() <= nowMs)
                .limit(Math.max(0, mostSearches() - due.size()))
                .toList()
                .forEach(each -> visit(each.getKey(), each.getValue(), true, asked));
    }

    private int mostSearches() {
        return SEARCHES_PER_PASS + watches.size() / PASSES_FOR_ALL;
    }

    /** @param asked by place, the requests of this pass */
    private void visit(String id, Watch watch, boolean isLater, Map<Integer, Integer> asked) {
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
        Gateways gateways = dispatcher.gateways();
        checkout.abandoned().with(gateways.of(checkout).place()).places().forEach(place -> {
            GatewayScheduler gateway = gateways.at(place);
            HoldWatch there = watch.byPlace.computeIfAbsent(
                    place,
                    _ -> new HoldWatch(
                            dispatcher, new HoldSearch(dispatcher, gateway, watch.releasedBefore), watch.sinceMs));
            boolean hasRoom = asked.getOrDefault(place, 0) < gateway.budget().sparePollsPerS()
                    || asked.getOrDefault(place, 0) <= watches.size() / BUSY_PASSES_FOR_ALL;
            if (there.state != HoldWatch.State.WATCHING || there.dueMs > nowMs) {
                return;
            }
            if (!hasRoom) {
                // It goes behind those of other gateways.
                there.dueMs = nowMs;
            } else if (there.visit(checkout, isLater, nowMs)) {
                asked.merge(place, 1, Integer::sum);
            }
        });
        if (watch.byPlace.values().stream().noneMatch(each -> each.state == HoldWatch.State.WATCHING)) {
            watch.firstDueMs = nowMs + HoldWatch.MIN_PAUSE_MS;
            end(id, watch, isLater);
        }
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

package pay.tessaly.engine.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Step;

/**
 * Goes on searching for the authorization of a key that was given up, or that the gateway may have dropped between two
 * copies, and releases one that turns up. Any hold but the
 * one that a checkout has committed is spare. Every other kind of operation shows in the settlement
 * feed, where a late one becomes a break.
 *
 * <p>The checkouts to watch are in the shard's state, and a new leader starts their time anew.
 */
public final class SpareHolds {
    private static final long WATCH_MS = 900_000;

    /** A key that was only sent again gets one search, late enough for a copy and a search that are both far behind. */
    private static final long TWIN_WATCH_MS = 180_000;

    /** In an outage most keys are sent again, and a search for each would prolong it. The rest go unwatched. */
    private static final int MAX_TWIN_WATCHES = 1000;

    private static final long PASS_EVERY_MS = 1000;
    private static final long MIN_PAUSE_MS = 10_000;
    private static final int MAX_SEARCHES_PER_PASS = 100;

    private static final class Watch {
        final long sinceMs;
        final Map<String, SpareHold> found = new HashMap<>();
        long dueMs;

        Watch(long nowMs) {
            sinceMs = nowMs;
            dueMs = nowMs + MIN_PAUSE_MS;
        }
    }

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final Map<String, Watch> watches = new HashMap<>();
    private int twinsThisPass;
    private long nextPassMs = Long.MIN_VALUE;

    public SpareHolds(Orchestrator orchestrator, CallDispatcher dispatcher) {
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
        dispatcher.onPossibleTwin(this::watchForTwin);
    }

    private void watchForTwin(String id) {
        if (orchestrator.level().atLeast(FeatureLevel.V0_3)
                && orchestrator.watchedHolds().size() + twinsThisPass < MAX_TWIN_WATCHES) {
            twinsThisPass++;
            dispatcher.leader().propose(new CheckoutCommand.WatchHold(id));
        }
    }

    public void tick() {
        long nowMs = dispatcher.loop().nowMs();
        if (nowMs < nextPassMs || !dispatcher.mayCall()) {
            return;
        }
        nextPassMs = nowMs + PASS_EVERY_MS;
        twinsThisPass = 0;
        watches.keySet().retainAll(orchestrator.watchedHolds());
        int room = dispatcher.scheduler().capacity().mustQueue(Priority.TRANSFER) ? 1 : MAX_SEARCHES_PER_PASS;
        for (String id : orchestrator.watchedHolds()) {
            Watch watch = watches.computeIfAbsent(id, _ -> new Watch(nowMs));
            if (watch.dueMs <= nowMs && room > 0) {
                room--;
                watch.dueMs = nowMs + MIN_PAUSE_MS;
                search(id, watch, nowMs);
            }
        }
    }

    private void search(String id, Watch watch, long askedMs) {
        // While its own authorization is open, the checkout may yet adopt any hold.
        if (!(orchestrator.find(id) instanceof Checkout checkout)
                || checkout.steps().authorization().isOpen()) {
            return;
        }
        Order order = checkout.order();
        Step own = checkout.steps().authorization();
        boolean gaveKeyUp = own.attempt() > 1 || own.operation().isEmpty();
        if (!gaveKeyUp && askedMs < watch.sinceMs + TWIN_WATCH_MS) {
            watch.dueMs = watch.sinceMs + TWIN_WATCH_MS;
            return;
        }
        GatewayCall call = own.call(Kind.AUTHORIZATION, id, "", order.total(), order.currency(), "");
        dispatcher.scheduler().gateway().searchAll(call, (gatewayResult, holds) -> {
            dispatcher.scheduler().observeUnqueued(gatewayResult, askedMs);
            if (!dispatcher.mayCall()
                    || !(gatewayResult.isOperation()
                            || gatewayResult == GatewayResult.Nothing.NOT_FOUND
                            || gatewayResult == GatewayResult.Nothing.REFERENCE_TAKEN)) {
                return;
            }
            List<SpareHold> spare = holds.stream()
                    .filter(hold -> !hold.equals(own.operation()))
                    .map(hold -> watch.found.computeIfAbsent(hold, _ -> new SpareHold(dispatcher, hold)))
                    .filter(hold -> !hold.isReleased())
                    .toList();
            long watchedMs = askedMs - watch.sinceMs;
            if (!spare.isEmpty()) {
                dispatcher.scheduler().meters().log().lateOperation(call.ref());
                spare.forEach(hold -> hold.proceed(checkout));
            } else if (watchedMs >= WATCH_MS || !gaveKeyUp) {
                dispatcher.leader().propose(new CheckoutCommand.EndHoldWatch(id));
            } else {
                watch.dueMs = watch.sinceMs + Math.min(WATCH_MS, 3 * watchedMs);
            }
        });
    }
}

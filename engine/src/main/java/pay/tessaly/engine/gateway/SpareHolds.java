package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Step;

/**
 * Goes on searching for the authorization of a key that was given up, and voids one that turns up. Only the hold that a
 * checkout has committed is ever captured, so any other is spare. Every other kind of operation shows in the settlement
 * feed, where a late one becomes a break.
 *
 * <p>The checkouts to watch are in the shard's state, and a new leader starts their time anew.
 */
public final class SpareHolds {
    private static final long WATCH_MS = 900_000;
    private static final long PASS_EVERY_MS = 1000;
    private static final long MIN_PAUSE_MS = 10_000;
    private static final int MAX_SEARCHES_PER_PASS = 100;

    private static final class Watch {
        final long sinceMs;
        final Set<String> voided = new HashSet<>();
        long dueMs;
        int searches;

        Watch(long nowMs) {
            sinceMs = nowMs;
            dueMs = nowMs + MIN_PAUSE_MS;
        }
    }

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final Map<String, Watch> watches = new HashMap<>();
    private long nextPassMs = Long.MIN_VALUE;

    public SpareHolds(Orchestrator orchestrator, CallDispatcher dispatcher) {
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
    }

    public void tick() {
        long nowMs = dispatcher.loop().nowMs();
        if (nowMs < nextPassMs || !dispatcher.mayCall()) {
            return;
        }
        nextPassMs = nowMs + PASS_EVERY_MS;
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
        GatewayCall call = own.call(Kind.AUTHORIZATION, id, "", order.total(), order.currency(), "");
        watch.searches++;
        dispatcher.scheduler().gateway().searchAll(call, (gatewayResult, holds) -> {
            dispatcher.scheduler().observeUnqueued(gatewayResult, askedMs);
            if (!dispatcher.mayCall()
                    || !(gatewayResult.isOperation()
                            || gatewayResult == GatewayResult.Nothing.NOT_FOUND
                            || gatewayResult == GatewayResult.Nothing.REFERENCE_TAKEN)) {
                return;
            }
            List<String> spare = holds.stream()
                    .filter(hold -> !hold.equals(own.operation()) && !watch.voided.contains(hold))
                    .toList();
            long watchedMs = askedMs - watch.sinceMs;
            if (!spare.isEmpty()) {
                dispatcher.scheduler().meters().log().lateOperation(call.ref());
                spare.forEach(hold -> release(call, hold, watch));
            } else if (watchedMs >= WATCH_MS) {
                dispatcher.leader().propose(new CheckoutCommand.EndHoldWatch(id));
            } else {
                watch.dueMs = watch.sinceMs + Math.min(WATCH_MS, 3 * watchedMs);
            }
        });
    }

    /** A void is safe to repeat, so each search gives it a new key and nothing need be known of the last. */
    private void release(GatewayCall authorization, String hold, Watch watch) {
        String name = "spare-" + UUID.nameUUIDFromBytes(hold.getBytes(UTF_8));
        var ref = new OperationRef(Kind.VOID, authorization.ref().owner(), name, watch.searches);
        long askedMs = dispatcher.loop().nowMs();
        dispatcher
                .scheduler()
                .gateway()
                .send(new GatewayCall(ref, 0, 0, authorization.currency(), hold, "spare_hold"), gatewayResult -> {
                    dispatcher.scheduler().observeUnqueued(gatewayResult, askedMs);
                    // The gateway never declines a void, so one that is pending will succeed.
                    if (gatewayResult.isOperation()) {
                        watch.voided.add(hold);
                    }
                });
    }
}

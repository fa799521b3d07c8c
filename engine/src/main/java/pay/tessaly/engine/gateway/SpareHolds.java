package pay.tessaly.engine.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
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

    /** A search that stays behind prolongs a watch, up to this. */
    private static final long LONGEST_WATCH_MS = 4 * WATCH_MS;

    /** The searches of a pass are these shares of all watches at least, so that no backlog grows without end. */
    private static final int PASSES_FOR_ALL = 60;

    private static final int BUSY_PASSES_FOR_ALL = 900;
    private static final long PASS_EVERY_MS = 1000;
    private static final long MIN_PAUSE_MS = 10_000;
    private static final int SEARCHES_PER_PASS = 100;

    private static final class Watch {
        final long sinceMs;
        final Map<String, SpareHold> found = new HashMap<>();
        long dueMs;

        @Nullable
        AbsenceProof absence;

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
        long nowMs = dispatcher.loop().nowMs();
        if (nowMs < nextPassMs || !dispatcher.mayCall()) {
            return;
        }
        nextPassMs = nowMs + PASS_EVERY_MS;
        watches.keySet().retainAll(orchestrator.watchedHolds());
        int room = dispatcher.scheduler().capacity().mustQueue(Priority.VOID)
                ? 1 + watches.size() / BUSY_PASSES_FOR_ALL
                : SEARCHES_PER_PASS + watches.size() / PASSES_FOR_ALL;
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
        GatewayProfile profile = dispatcher.scheduler().gateway().profile();
        long twinWatchMs = TWIN_WATCH_MS + profile.extraWaitMs();
        if (!gaveKeyUp && askedMs < watch.sinceMs + twinWatchMs) {
            watch.dueMs = watch.sinceMs + twinWatchMs;
            return;
        }
        long endMs = watch.sinceMs + (gaveKeyUp || !profile.promisesBounds() ? WATCH_MS : twinWatchMs);
        GatewayCall call =
                own.call(Kind.AUTHORIZATION, id, "", checkout.gateway(), order.total(), order.currency(), "");
        AbsenceProof absence = watch.absence == null ? dispatcher.absenceProof(call.ref()) : watch.absence;
        watch.absence = absence;
        absence.afterCanaries(
                endMs - profile.searchLagMs(),
                () -> dispatcher.scheduler().gateway().searchAll(call, (gatewayResult, holds) -> {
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
                    } else if (askedMs < endMs) {
                        watch.dueMs = Math.min(endMs, watch.sinceMs + 3 * watchedMs);
                    } else if (watchedMs >= LONGEST_WATCH_MS
                            || (absence.vouchedMs() >= endMs
                                    && (gatewayResult.isOperation()
                                            || own.operation().isEmpty()))) {
                        dispatcher.leader().propose(new CheckoutCommand.EndHoldWatch(id));
                    }
                }));
    }
}

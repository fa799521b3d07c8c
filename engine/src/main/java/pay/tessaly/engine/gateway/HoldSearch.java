package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/** Asks the gateway for one checkout's holds, and releases each but the one that the checkout has committed. */
final class HoldSearch {
    private final CallDispatcher dispatcher;
    private final List<String> releasedBefore;
    private final Map<String, SpareHold> found = new LinkedHashMap<>(0);

    /** The keys of the attempts up to this one are closed. */
    private int closedUpTo;

    HoldSearch(CallDispatcher dispatcher, List<String> releasedBefore) {
        this.dispatcher = dispatcher;
        this.releasedBefore = releasedBefore;
    }

    static GatewayCall authorizationOf(Checkout checkout) {
        return checkout.steps()
                .authorization()
                .call(
                        OperationRef.Kind.AUTHORIZATION,
                        checkout.key(),
                        "",
                        checkout.gateway(),
                        checkout.order().cardTotal(),
                        checkout.order().currency(),
                        "");
    }

    /** @param ifNoneIsLeft gets the answer, unless it says nothing or shows a spare hold that has yet to be released */
    void search(Checkout checkout, Consumer<GatewayResult> ifNoneIsLeft) {
        dispatcher
                .gateways()
                .of(checkout)
                .gateway()
                .searchAll(authorizationOf(checkout), reader(checkout, ifNoneIsLeft));
    }

    /**
     * Closes the authorization's keys one after the other, since a leader with another profile may have left any of them open.
     * The last answer shows every hold that there will ever be. After a failure it goes on where it stopped.
     */
    void closeKeys(Checkout checkout, Runnable ifNoneIsLeft) {
        GatewayCall last = authorizationOf(checkout);
        int attempt = Math.min(closedUpTo + 1, last.ref().attempt());
        var ref = new OperationRef(OperationRef.Kind.AUTHORIZATION, checkout.key(), "", attempt);
        var call = new GatewayCall(ref, last.gateway(), 0, last.amount(), last.currency(), "", last.detail());
        GatewayScheduler scheduler = dispatcher.gateways().of(checkout);
        scheduler.gateway().closeKey(call, reader(checkout, _ -> {
            closedUpTo = attempt;
            if (attempt == last.ref().attempt()) {
                ifNoneIsLeft.run();
            } else if (!scheduler.capacity().mustQueue(Priority.VOID)) {
                closeKeys(checkout, ifNoneIsLeft);
            }
        }));
    }

    private BiConsumer<GatewayResult, List<String>> reader(Checkout checkout, Consumer<GatewayResult> ifNoneIsLeft) {
        GatewayScheduler scheduler = dispatcher.gateways().of(checkout);
        long askedMs = dispatcher.loop().nowMs();
        return (answer, holds) -> {
            scheduler.observeUnqueued(answer, askedMs);
            if (!dispatcher.mayCall()
                    || !(answer.isOperation()
                            || answer == GatewayResult.Nothing.NOT_FOUND
                            || answer == GatewayResult.Nothing.REFERENCE_TAKEN)) {
                return;
            }
            String own = checkout.steps().authorization().operation();
            List<SpareHold> spare = holds.stream()
                    .filter(hold -> !hold.equals(own) && !releasedBefore.contains(hold))
                    .map(hold -> found.computeIfAbsent(hold, _ -> new SpareHold(dispatcher, scheduler, hold)))
                    .filter(hold -> !hold.isReleased())
                    .toList();
            if (!spare.isEmpty()) {
                scheduler.meters().log().lateOperation(authorizationOf(checkout).ref());
                spare.forEach(hold -> hold.proceed(checkout));
            } else {
                ifNoneIsLeft.accept(answer);
            }
        };
    }

    /** The spare holds that no later search need deal with. */
    List<String> released() {
        List<String> released = new ArrayList<>(releasedBefore);
        found.forEach((id, hold) -> {
            if (hold.isReleased()) {
                released.add(id);
            }
        });
        return released;
    }
}

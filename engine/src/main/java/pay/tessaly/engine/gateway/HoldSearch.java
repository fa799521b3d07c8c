package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/** Asks one gateway for the holds of one of a checkout's payment attempts, and releases each but the one that the checkout has committed. */
final class HoldSearch {
    private final CallDispatcher dispatcher;
    final GatewayScheduler scheduler;
    private final int attemptNumber;
    private final List<String> releasedBefore;
    private final Map<String, SpareHold> found = new LinkedHashMap<>(0);

    /** The keys of the attempts up to this one are closed. */
    private int closedUpTo;

    HoldSearch(CallDispatcher dispatcher, GatewayScheduler scheduler, int attemptNumber, List<String> releasedBefore) {
        this.attemptNumber = attemptNumber;
        this.scheduler = scheduler;
        this.dispatcher = dispatcher;
        this.releasedBefore = releasedBefore;
    }

    /** Whether the checkout has left this gateway or this attempt, so that every hold that is found is spare. */
    boolean isAbandonedBy(Checkout checkout) {
        return dispatcher.gateways().of(checkout).place() != scheduler.place()
                || attemptNumber < checkout.steps().attemptCount();
    }

    GatewayCall authorizationOf(Checkout checkout) {
        CheckoutSteps steps = checkout.steps();
        int keys = attemptNumber < steps.attemptCount()
                ? steps.declinedAttempts().get(attemptNumber - 1).keys()
                : steps.authorization().attempt();
        return new GatewayCall(
                new OperationRef(
                        OperationRef.Kind.AUTHORIZATION, checkout.key(), PaymentAttempts.partOf(attemptNumber), keys),
                GatewayNumber.of(scheduler.place() + 1),
                steps.authorization().sinceMs(),
                checkout.order().cardTotal(),
                checkout.order().currency(),
                "",
                GatewayCall.PLAIN);
    }

    /** @param ifNoneIsLeft gets the answer, unless it says nothing or shows a spare hold that has yet to be released */
    void search(Checkout checkout, Consumer<GatewayResult> ifNoneIsLeft) {
        scheduler.gateway().searchAll(authorizationOf(checkout), reader(checkout, ifNoneIsLeft));
    }

    /**
     * Closes the authorization's keys one after the other, since a leader with another profile may have left any of them open.
     * The last answer shows every hold that there will ever be. After a failure it goes on where it stopped.
     */
    void closeKeys(Checkout checkout, Runnable ifNoneIsLeft) {
        GatewayCall last = authorizationOf(checkout);
        int attempt = Math.min(closedUpTo + 1, last.ref().attempt());
        var ref = new OperationRef(
                OperationRef.Kind.AUTHORIZATION, checkout.key(), last.ref().part(), attempt);
        var call = new GatewayCall(ref, last.gateway(), 0, last.amount(), last.currency(), "", last.detail());

        scheduler.gateway().closeKey(call, reader(checkout, _ -> {
            closedUpTo = attempt;
            if (attempt == last.ref().attempt()) {
                ifNoneIsLeft.run();
            } else if (scheduler.budget().sparePollsPerS() > 0) {
                closeKeys(checkout, ifNoneIsLeft);
            }
        }));
    }

    private BiConsumer<GatewayResult, List<String>> reader(Checkout checkout, Consumer<GatewayResult> ifNoneIsLeft) {

        long askedMs = dispatcher.loop().nowMs();
        return (answer, holds) -> {
            scheduler.observeUnqueued(answer, askedMs);
            if (!dispatcher.mayCall()
                    || !(answer.isOperation()
                            || answer == GatewayResult.Nothing.NOT_FOUND
                            || answer == GatewayResult.Nothing.REFERENCE_TAKEN)) {
                return;
            }
            String own = isAbandonedBy(checkout)
                    ? ""
                    : checkout.steps().authorization().operation();
            List<SpareHold> spare = holds.stream()
                    .filter(hold -> !hold.equals(own) && !releasedBefore.contains(nameOf(hold)))
                    .map(hold -> found.computeIfAbsent(hold, _ -> new SpareHold(dispatcher, scheduler, hold)))
                    .filter(hold -> !hold.isReleased())
                    .toList();
            if (!spare.isEmpty()) {
                if (!isAbandonedBy(checkout)) {
                    scheduler
                            .meters()
                            .log()
                            .lateOperation(authorizationOf(checkout).ref());
                }
                spare.forEach(hold -> hold.proceed(checkout));
            } else {
                ifNoneIsLeft.accept(answer);
            }
        };
    }

    /** Two gateways may give the same id. */
    private String nameOf(String hold) {
        return scheduler.place() + " " + hold;
    }

    /** The spare holds that no later search need deal with. */
    List<String> released() {
        List<String> released = new ArrayList<>(releasedBefore);
        found.forEach((id, hold) -> {
            if (hold.isReleased()) {
                released.add(nameOf(id));
            }
        });
        return released;
    }
}

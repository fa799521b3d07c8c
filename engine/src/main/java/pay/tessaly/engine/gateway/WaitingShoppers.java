package pay.tessaly.engine.gateway;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.admission.GatewayCapacity;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Challenges;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * Finds out how the {@link Challenges} of one leader's checkouts have ended: from a callback, by a read when the client says
 * that the shopper is back, or by a read when one falls due. It only reads, and saves nothing, since the next leader finds
 * them due as well.
 */
public final class WaitingShoppers {
    /** So few reads at a time wait for the polls' share that they hold no other poll up. */
    private static final int MAX_QUEUED = 16;

    /** One that waits longer for that misses its turn, since the deadlines behind it must not wait. */
    private static final long MAX_WAIT_MS = 1000;

    private static final int READS_FOR_A_RETURN = 5;

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final Predicate<String> mustWait;
    private final Set<String> due = new HashSet<>();

    /** Of those, the ones that have no place in the gateway's queue yet, and since when. */
    private final SequencedMap<String, Long> unqueued = new LinkedHashMap<>();

    private int queued;

    /** By checkout whose shopper is back, how many reads are left. */
    private final Map<String, Integer> returned = new HashMap<>();

    private record Wait(GatewayCall call, Challenge challenge) {}

    private WaitingShoppers(Orchestrator orchestrator, CallDispatcher dispatcher, Predicate<String> mustWait) {
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
        this.mustWait = mustWait;
    }

    /** @param mustWait whether a restored cluster has yet to learn what became of a checkout */
    public static WaitingShoppers attach(
            Orchestrator orchestrator, CallDispatcher dispatcher, Predicate<String> mustWait) {
        WaitingShoppers shoppers = new WaitingShoppers(orchestrator, dispatcher, mustWait);
        dispatcher.onStrayAuthorization(shoppers::calledBack);
        return shoppers;
    }

    /** How many are awake only to be read. */
    public int dueCount() {
        return due.size();
    }

    /** Reads one that has fallen due but not expired, and parks it again if its shopper isn't done. Repeat it until then. */
    public void lookAt(String id) {
        long nowMs = dispatcher.loop().nowMs();
        if (!mustWait.test(id) && due.add(id)) {
            unqueued.put(id, nowMs);
            queueSome();
        } else if (nowMs - unqueued.getOrDefault(id, nowMs) > MAX_WAIT_MS) {
            unqueued.remove(id);
            looked(id, false);
        }
    }

    private void queueSome() {
        while (queued < MAX_QUEUED && !unqueued.isEmpty()) {
            String id = unqueued.pollFirstEntry().getKey();
            queued++;
            capacity().enqueue(Priority.PAYOUT_POLL, dispatcher.loop(), () -> {
                queued--;
                read(id, over -> looked(id, over));
                queueSome();
            });
        }
    }

    private void looked(String id, boolean over) {
        due.remove(id);
        if (!over) {
            dispatcher.leader().propose(new CheckoutCommand.Signal(id, CheckoutCommand.Action.EXPIRE));
        }
    }

    /** A few reads follow, since one may be lost, or be ahead of the gateway's own news. */
    public void shopperReturned(String id) {
        if (waitOf(id) != null && !mustWait.test(id) && returned.put(id, READS_FOR_A_RETURN) == null) {
            readForReturn(id);
        }
    }

    private void readForReturn(String id) {
        returned.merge(id, -1, Integer::sum);
        Runnable send = () -> read(id, over -> {
            int left = returned.getOrDefault(id, 0);
            if (over || left == 0) {
                returned.remove(id);
            } else {
                long pauseMs = InFlightCall.pauseMs(
                        READS_FOR_A_RETURN - left, dispatcher.loop().random());
                dispatcher.leader().later(pauseMs, () -> readForReturn(id));
            }
        });
        if (capacity().mustQueue(Priority.AUTHORIZATION)) {
            capacity().enqueue(Priority.AUTHORIZATION, dispatcher.loop(), send);
        } else {
            send.run();
        }
    }

    /** A callback's reference doesn't say which attempt made it. */
    private void calledBack(Outcome outcome, long fingerprint) {
        Wait wait = waitOf(outcome.ref().owner());
        if (wait == null || mustWait.test(outcome.ref().owner())) {
            return;
        }
        if (gateway().fingerprint(wait.call) == fingerprint) {
            dispatcher.leader().propose(Command.settle(outcome.about(wait.call.ref())));
        } else {
            dispatcher.scheduler().meters().mismatchedCallback(outcome.ref());
        }
    }

    /** @param then is told whether the wait is over */
    private void read(String id, Consumer<Boolean> then) {
        Wait wait = dispatcher.mayCall() ? waitOf(id) : null;
        if (wait == null) {
            then.accept(true);
            return;
        }
        long askedMs = dispatcher.loop().nowMs();
        gateway().read(wait.call, wait.challenge.operation(), answer -> {
            dispatcher.scheduler().observeUnqueued(answer, askedMs);
            if (answer instanceof GatewayResult.Decided decided) {
                dispatcher.commit(Command.settle(decided.toOutcome(wait.call.ref())));
            }
            then.accept(answer instanceof GatewayResult.Decided || !dispatcher.mayCall());
        });
    }

    private @Nullable Wait waitOf(String id) {
        Checkout checkout = orchestrator.findIdle(id);
        Challenge challenge = checkout == null ? null : checkout.challenge();
        if (checkout == null || challenge == null) {
            return null;
        }
        Order order = checkout.order();
        OperationRef ref = Challenges.authorizationOf(checkout);
        return new Wait(new GatewayCall(ref, 0, order.total(), order.currency(), "", ""), challenge);
    }

    private GatewayCapacity capacity() {
        return dispatcher.scheduler().capacity();
    }

    private Gateway gateway() {
        return dispatcher.scheduler().gateway();
    }
}

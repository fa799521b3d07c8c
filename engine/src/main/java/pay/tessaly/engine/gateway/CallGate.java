package pay.tessaly.engine.gateway;

import java.util.HashMap;
import java.util.Map;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.money.saga.OperationRef;

/**
 * Starts each gateway call once the archive has the entry that opened it, so a restored cluster knows of every operation
 * that moved money.
 *
 * <p>A checkout's first authorization doesn't wait, and so hides the order's upload. If that order is lost, nobody was told
 * of it, and its hold lapses. Its early captures wait for the order alone, since the hold can be learned again.
 */
final class CallGate {
    private final Gate gate;

    /** By checkout, the entries of the orders that went to the gateway ahead of their upload. */
    private final Map<String, Long> unarchivedOrders = new HashMap<>();

    CallGate(Gate gate) {
        this.gate = gate;
    }

    /** For a call that the entry which is being applied has opened, or an earlier one. */
    void start(InFlightCall call, OperationRef ref, long delayMs) {
        long entry = gate.applied();
        if (paysOut(ref)) {
            gate.whenRecorded(() -> call.startAfter(delayMs));
        } else if (gate.hasPassed(entry)) {
            call.startAfter(delayMs);
        } else if (ref.kind() == OperationRef.Kind.AUTHORIZATION && ref.attempt() == 1) {
            String checkout = ref.owner();
            unarchivedOrders.put(checkout, entry);
            gate.whenArchived(entry, () -> unarchivedOrders.remove(checkout));
            call.startAfter(delayMs);
        } else {
            gate.whenArchived(entry, () -> call.startAfter(delayMs));
        }
    }

    /** One that is pending has no row in the feed, so a restore couldn't notice that the archive lacks it. */
    private static boolean paysOut(OperationRef ref) {
        return switch (ref.kind()) {
            case REFUND, REVERSAL, PAYOUT -> true;
            case AUTHORIZATION, CAPTURE, VOID -> false;
        };
    }

    void startEarlyCapture(InFlightCall capture, String checkout) {
        gate.whenArchived(unarchivedOrders.getOrDefault(checkout, Gate.NO_ENTRY), () -> capture.startAfter(0));
    }
}

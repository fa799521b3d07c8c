package pay.tessaly.engine.gateway;

import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.money.saga.OperationRef;

/**
 * Starts each gateway call once the archive has the entry that opened it, so a restored cluster knows of every operation
 * that the lost one sent. A checkout's early captures wait for nothing new: its order is stored, and its hold can be learned again.
 */
final class CallGate {
    private final Gate gate;

    CallGate(Gate gate) {
        this.gate = gate;
    }

    /** For a call that the entry which is being applied has opened, or an earlier one. */
    void start(InFlightCall call, OperationRef ref, long delayMs) {

        if (paysOut(ref)) {
            gate.whenRecorded(() -> call.startAfter(delayMs));
        } else {
            gate.whenArchived(() -> call.startAfter(delayMs));
        }
    }

    /**
     * These also wait until the store has recorded any switch of the archive's kind. One that is pending has no row in
     * the feed, so a restore couldn't notice that the archive lacks it, and could pay it again.
     */
    private static boolean paysOut(OperationRef ref) {
        return switch (ref.kind()) {
            case REFUND, REVERSAL, PAYOUT -> true;
            case AUTHORIZATION, CAPTURE, VOID -> false;
        };
    }

    void startEarlyCapture(InFlightCall capture) {
        gate.whenArchived(Gate.NO_ENTRY, () -> capture.startAfter(0));
    }
}

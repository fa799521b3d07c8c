package pay.tessaly.engine.gateway;

import pay.tessaly.money.saga.OperationRef;

/**
 * Counts the first copies of one reactor's calls to one gateway, and so decides how long each is listened to after its timeout. A call
 * that has timed out makes its next request, and takes whichever answer comes first. Only a first copy is listened to, so a call has
 * two requests open at most.
 */
final class FirstCopies {
    /** A lost request holds its stream or its connection for this much longer. */
    private static final long LISTEN_ON_MS = 10_000;

    /** While more than so many have timed out, and more than one in eight, they are lost and not slow. New ones then end at their timeout. */
    private static final int FEW_OVERDUE = 16;

    private static final int IN_TIME_PER_OVERDUE = 7;

    private final CallTimeouts timeouts;
    private int inTime;
    private int overdue;

    FirstCopies(CallTimeouts timeouts) {
        this.timeouts = timeouts;
    }

    /** For a copy that is about to leave. Returns how long its request stays open. */
    long add(OperationRef.Kind kind) {
        inTime++;
        boolean listensOn = overdue <= Math.max(FEW_OVERDUE, inTime / IN_TIME_PER_OVERDUE);
        return Math.min(CallTimeouts.LONGEST_MS, timeouts.nextMs(kind) + (listensOn ? LISTEN_ON_MS : 0));
    }

    void timedOut() {
        inTime--;
        overdue++;
    }

    /** Its request has ended, with an answer or without. */
    void ended(boolean wasInTime) {
        inTime -= wasInTime ? 1 : 0;
        overdue -= wasInTime ? 0 : 1;
    }
}

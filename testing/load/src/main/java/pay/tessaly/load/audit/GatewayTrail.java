package pay.tessaly.load.audit;

import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.history.Sightings;

/** What the gateway did for each numbered resource, apart from the money that it moved. */
final class GatewayTrail {
    enum Mark {
        UNDECIDED,
        ISSUER_DECLINED,
        AUTHORIZATION_DECLINED,
        CAPTURE_DECLINED,
        DECLINED,
        FAULTED,
        MORE_THAN_A_HOLD
    }

    private final byte[] marks;
    private final long[] firstUs;
    private final long[] lastMoneyUs;

    GatewayTrail(int capacity) {
        marks = new byte[capacity];
        firstUs = Sightings.never(capacity);
        lastMoneyUs = new long[capacity];
    }

    void add(int number, GatewayOperation operation) {
        Outcome outcome = operation.outcome();
        boolean declined = outcome == Outcome.DECLINED_BY_ISSUER || outcome == Outcome.DECLINED_BY_RULE;
        mark(number, Mark.UNDECIDED, outcome == Outcome.PENDING);
        mark(number, Mark.ISSUER_DECLINED, outcome == Outcome.DECLINED_BY_ISSUER);
        mark(number, Mark.DECLINED, declined);
        mark(number, Mark.AUTHORIZATION_DECLINED, declined && operation.type() == OperationType.AUTHORIZATION);
        mark(number, Mark.CAPTURE_DECLINED, declined && operation.type() == OperationType.CAPTURE);
        mark(number, Mark.FAULTED, operation.faulted());
        mark(number, Mark.MORE_THAN_A_HOLD, operation.type() != OperationType.AUTHORIZATION);
        firstUs[number] = Math.min(firstUs[number], operation.createdUs());
        if (outcome == Outcome.SUCCEEDED && operation.type() != OperationType.VOID) {
            lastMoneyUs[number] = Math.max(lastMoneyUs[number], operation.decidedUs());
        }
    }

    private void mark(int number, Mark mark, boolean applies) {
        if (applies) {
            marks[number] |= (byte) (1 << mark.ordinal());
        }
    }

    boolean has(int number, Mark mark) {
        return (marks[number] & (1 << mark.ordinal())) != 0;
    }

    /** When its first operation was created, or {@link RunClock#NEVER}. */
    long firstUs(int number) {
        return firstUs[number];
    }

    /** When money was last held or moved for it, or 0. */
    long lastMoneyUs(int number) {
        return lastMoneyUs[number];
    }
}

package pay.tessaly.engine.admission;

import java.util.List;
import pay.tessaly.money.saga.OperationRef;

/** The one order in which calls get the gateway's capacity when there isn't enough. The calls of one priority are a lane. */
public enum Priority {
    CAPTURE(0),
    /** Asks how a challenge has ended. */
    SHOPPER_READ(2000),
    AUTHORIZATION(2000),
    /** Voids, refunds and payouts share a rank. They are counted apart, since a gateway may be down for one of them alone. */
    VOID(5000),
    REFUND(5000),
    PAYOUT(5000),
    /** Asks again about an operation that has stayed pending. Polls have a share of their own. */
    POLL(0),
    /** The same for a payout, which a bank may take days over. */
    PAYOUT_POLL(30_000);

    static final List<Priority> ALL = List.of(values());
    static final List<Priority> OPERATIONS = List.of(CAPTURE, SHOPPER_READ, AUTHORIZATION, VOID, REFUND, PAYOUT);
    static final List<Priority> SALES = List.of(CAPTURE, AUTHORIZATION);
    static final List<Priority> POLLS = List.of(POLL, PAYOUT_POLL);

    /** A call is overtaken by those of the first rank for this long and no longer, so that none starves. */
    final long yieldsMs;

    Priority(long yieldsMs) {
        this.yieldsMs = yieldsMs;
    }

    public static Priority of(OperationRef.Kind kind) {
        return switch (kind) {
            case CAPTURE -> CAPTURE;
            case AUTHORIZATION -> AUTHORIZATION;
            case VOID -> VOID;
            case REVERSAL, REFUND -> REFUND;
            case PAYOUT -> PAYOUT;
        };
    }

    public static Priority pollOf(OperationRef.Kind kind) {
        return kind == OperationRef.Kind.PAYOUT ? PAYOUT_POLL : POLL;
    }

    public boolean isOfSale() {
        return this == CAPTURE || this == AUTHORIZATION;
    }

    public boolean isTransfer() {
        return this == VOID || this == REFUND || this == PAYOUT;
    }

    public boolean isPoll() {
        return this == POLL || this == PAYOUT_POLL;
    }
}

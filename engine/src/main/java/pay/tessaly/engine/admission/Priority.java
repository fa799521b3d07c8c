package pay.tessaly.engine.admission;

import java.util.List;
import pay.tessaly.money.saga.OperationRef;

/** The lanes in which calls wait for the gateway. Those that have calls waiting share its rate by their weights. */
public enum Priority {
    CAPTURE(0.4),
    /** Asks how a challenge has ended. */
    SHOPPER_READ(0.2),
    /** An authorization's turn counts for all the calls of its checkout, so captures never pile up behind this lane. */
    AUTHORIZATION(0.25),
    VOID(0.08),
    REFUND(0.08),
    PAYOUT(0.08),
    /** Asks again about an operation that has stayed pending. */
    POLL(0.03),
    /** The same for a payout, which a bank may take days over. */
    PAYOUT_POLL(0.02),
    /** The payouts of runs. */
    RUN(0.02);

    static final List<Priority> ALL = List.of(values());

    /** Those that a gateway may limit one by one, and that nodes tell each other of. */
    static final List<Priority> SERVICES = ALL.subList(0, RUN.ordinal());

    static final List<Priority> OPERATIONS = List.of(CAPTURE, SHOPPER_READ, AUTHORIZATION, VOID, REFUND, PAYOUT);
    static final List<Priority> SALES = List.of(CAPTURE, AUTHORIZATION);

    final double weight;

    Priority(double weight) {
        this.weight = weight;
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

    /** The gateway can't tell a run's payouts from single ones, so they have one limit and one pace. */
    public Priority service() {
        return this == RUN ? PAYOUT : this;
    }

    public boolean isOfSale() {
        return this == CAPTURE || this == AUTHORIZATION;
    }

    public boolean isTransfer() {
        return this == VOID || this == REFUND || service() == PAYOUT;
    }

    public boolean isPoll() {
        return this == POLL || this == PAYOUT_POLL;
    }
}

package pay.tessaly.gatewaysimulator.model;

import java.util.Locale;

/** What an operation does. The gateway starts those after {@link #PAYOUT} by itself. */
public enum OperationType {
    AUTHORIZATION,
    CAPTURE,
    VOID,
    REFUND,
    PAYOUT,
    CHARGEBACK,
    PAYOUT_RETURN,
    CHARGEBACK_REVERSAL,
    FEE,
    BANK_TRANSFER,
    /** Not in the protocol. It stands for a type that a gateway adds without notice. */
    RESERVE_HOLD,
    FEE_REVERSAL;

    private final String label = name().toLowerCase(Locale.ROOT);

    public boolean isStartedByGateway() {
        return compareTo(PAYOUT) > 0;
    }

    /** The name in JSON and CSV. */
    public String label() {
        return label;
    }
}

package pay.tessaly.gateway;

import java.util.Locale;

/** What an operation does. The gateway starts the last two by itself. */
public enum OperationType {
    AUTHORIZATION,
    CAPTURE,
    VOID,
    REFUND,
    PAYOUT,
    CHARGEBACK,
    PAYOUT_RETURN;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The name in JSON and CSV. */
    public String label() {
        return label;
    }
}

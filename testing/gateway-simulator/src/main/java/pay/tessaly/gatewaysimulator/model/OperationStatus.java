package pay.tessaly.gatewaysimulator.model;

import java.util.Locale;

/** An operation's outcome, so far. */
public enum OperationStatus {
    PENDING,
    SUCCEEDED,
    DECLINED,
    /** An authorization that waits for its shopper to pass a challenge. */
    REQUIRES_ACTION;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The name in JSON. */
    public String label() {
        return label;
    }
}

package pay.tessaly.gatewaysimulator.model;

import java.util.Locale;

/** An operation's outcome, so far. */
public enum OperationStatus {
    PENDING,
    SUCCEEDED,
    DECLINED;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The name in JSON. */
    public String label() {
        return label;
    }
}

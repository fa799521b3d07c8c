package pay.tessaly.gatewaysimulator.rules;

/** What goes wrong with one call. */
public enum Fault {
    NONE,
    DROP_REQUEST,
    DROP_RESPONSE,
    LATE,
    ERROR_BEFORE,
    ERROR_AFTER;

    public boolean answers500() {
        return this == ERROR_BEFORE || this == ERROR_AFTER;
    }
}

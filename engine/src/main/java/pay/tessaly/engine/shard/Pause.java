package pay.tessaly.engine.shard;

/**
 * Who has paused one kind of {@link Intake}. A restore's pause lies over an operator's, which is in force again when the recovery
 * lifts its own.
 */
public record Pause(boolean byRestore, boolean byOperator) {
    public static final Pause NONE = new Pause(false, false);

    private static final String BY_RESTORE = "restore";
    private static final String BY_OPERATOR = "yes";

    public Pause withRestore(boolean pauses) {
        return new Pause(pauses, byOperator);
    }

    public Pause withOperator(boolean pauses) {
        return new Pause(byRestore, pauses);
    }

    static Pause parse(String text) {
        return new Pause(text.startsWith(BY_RESTORE), text.endsWith(BY_OPERATOR));
    }

    String text() {
        if (byRestore) {
            return byOperator ? BY_RESTORE + ',' + BY_OPERATOR : BY_RESTORE;
        }
        return byOperator ? BY_OPERATOR : "";
    }
}

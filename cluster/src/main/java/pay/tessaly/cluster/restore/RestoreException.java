package pay.tessaly.cluster.restore;

/** Why an archive can't be restored now. The message is for an operator. */
public final class RestoreException extends RuntimeException {
    private final boolean isIncomplete;

    public RestoreException(String message) {
        this(message, false);
    }

    private RestoreException(String message, boolean isIncomplete) {
        super(message);
        this.isIncomplete = isIncomplete;
    }

    /** What was read lacks something. So it may seem, too, if the cluster changed its archive during the reading. */
    public static RestoreException incomplete(String message) {
        return new RestoreException(message, true);
    }

    public boolean isIncomplete() {
        return isIncomplete;
    }
}

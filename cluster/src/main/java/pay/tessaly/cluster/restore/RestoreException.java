package pay.tessaly.cluster.restore;

import pay.tessaly.cluster.host.StoreException;

/** Why an archive can't be restored now. The message is for an operator. */
public final class RestoreException extends RuntimeException {
    private enum Kind {
        FINAL,
        UNREADABLE,
        INCOMPLETE,
        UNSTEADY
    }

    private final Kind kind;

    public RestoreException(String message) {
        this(message, Kind.FINAL);
    }

    RestoreException(StoreException unreadable) {
        this(String.valueOf(unreadable.getMessage()), Kind.UNREADABLE);
    }

    private RestoreException(String message, Kind kind) {
        super(message);
        this.kind = kind;
    }

    /** What was read lacks something. So it may seem, too, if the cluster changed its archive during the reading. */
    public static RestoreException incomplete(String message) {
        return new RestoreException(message, Kind.INCOMPLETE);
    }

    /** It is incomplete, and the cluster did change its archive during the reading. */
    public static RestoreException unsteady(String message) {
        return new RestoreException(message, Kind.UNSTEADY);
    }

    public boolean isIncomplete() {
        return kind == Kind.INCOMPLETE || isUnsteady();
    }

    public boolean isUnsteady() {
        return kind == Kind.UNSTEADY;
    }

    /** Whether an object was there, but is damaged or under another key. */
    boolean isUnreadable() {
        return kind == Kind.UNREADABLE;
    }
}

package pay.tessaly.cluster.host;

import java.util.concurrent.CompletionException;

/** Why a call of an {@link ObjectStore} failed. The message is for an operator. */
public final class StoreException extends RuntimeException {
    public enum Kind {
        /** Another try may succeed. */
        UNAVAILABLE,
        /** The object is not as it was written. */
        DAMAGED,
        /** The object is whole, but was written under another key, or in a later release's form. */
        UNREADABLE
    }

    private final Kind kind;

    public StoreException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    /** The one that a future failed with. Anything else is a bug, and is thrown. */
    public static StoreException behind(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof StoreException known) {
            return known;
        }
        throw new IllegalStateException(failure);
    }

    public Kind kind() {
        return kind;
    }
}

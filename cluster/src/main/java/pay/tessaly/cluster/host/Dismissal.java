package pay.tessaly.cluster.host;

/** Stops a node that has no fault, but must never serve again. The message is for its operator. */
public final class Dismissal extends RuntimeException {
    public Dismissal(String message) {
        super(message);
    }
}

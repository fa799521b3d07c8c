package pay.tessaly.cluster.host;

/** Stops a node that has no fault, but must never serve again. The message is for its operator. */
public final class Dismissal extends RuntimeException {
    public Dismissal(String message) {
        super(message);
    }

    /** For the one of two processes with one name that has lost it. */
    public static Dismissal ofNamesake(String name) {
        return new Dismissal("another live node of this cluster is named " + name
                + "; give this one its own --name and data folder");
    }
}

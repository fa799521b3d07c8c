package pay.tessaly.cluster.directory;

/** Stops a node whose name another live node has. */
public final class NameTakenException extends RuntimeException {
    NameTakenException(String name) {
        super(
                "another live node of this cluster is named " + name + "; give this one its own --name and data folder",
                null,
                false,
                false);
    }
}

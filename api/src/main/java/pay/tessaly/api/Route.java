package pay.tessaly.api;

import java.util.function.Consumer;

/** One call of the API. */
public record Route(String method, String path, Access access, Consumer<Exchange> handler) {
    /** What a caller needs, and whether the cluster must exist. */
    public enum Access {
        /** No key. It works before the cluster is founded. */
        OPEN,
        /** The admin key. It works before the cluster is founded. */
        SETUP,
        /** A signature, which the handler checks. */
        GATEWAY,
        READ,
        CHECKOUT,
        FINANCE,
        ADMIN
    }
}

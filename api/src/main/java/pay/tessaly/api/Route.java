package pay.tessaly.api;

import java.util.function.Consumer;

/** One call of the API. */
public record Route(String method, String path, Access access, Consumer<Exchange> handler) {
    /** What an event or a line of a list costs of the {@link ReadBudget}, where an entry of the journal costs one. */
    public static final int ROWS_PER_LISTED = 5;

    public static final int ROWS_PER_SEARCH = 5000;

    private static final int USUAL_LIMIT = 100;

    /** A read whose cost grows with its parameter {@code limit}, and which therefore waits for the {@link ReadBudget}. */
    public static Route listing(String path, int maxLimit, Consumer<Exchange> handler) {
        return new Route("GET", path, Access.READ, exchange -> {
            int limit = exchange.target().whole("limit", 1, maxLimit, USUAL_LIMIT);
            exchange.inBulk(limit * ROWS_PER_LISTED, () -> handler.accept(exchange));
        });
    }

    /** A read that may go through far more than it returns. It takes as much of the {@link ReadBudget} as the longest list. */
    public static Route searching(String path, Consumer<Exchange> handler) {
        return new Route(
                "GET", path, Access.READ, exchange -> exchange.inBulk(ROWS_PER_SEARCH, () -> handler.accept(exchange)));
    }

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

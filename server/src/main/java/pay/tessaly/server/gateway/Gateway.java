package pay.tessaly.server.gateway;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * A card gateway, as one lane sees it. An adapter for a real one implements this, and turns its callbacks into
 * {@link Outcome}s. Each method answers exactly once, later, on the lane, and never retries.
 */
public interface Gateway {
    /** A request may still run this long after it was sent. */
    long HELD_UP_MS = 30_000;

    /** An operation shows in a search at most this long after it was made. */
    long SEARCH_LAG_MS = 2000;

    /** Asks for the operation, under a key that depends only on the call's ref. */
    void send(GatewayCall call, Consumer<Sighting> then);

    /** Looks for the operation that was made for a call. It moves no money. */
    void search(GatewayCall call, Consumer<Sighting> then);

    /** Like {@link #search}, whatever the amount. It also gives the {@link GatewayCall#reason} that the operation was sent with, or empty. */
    void searchAny(OperationRef ref, BiConsumer<Sighting, String> then);

    /** Reads an operation that is known to exist. */
    void read(OperationRef ref, String operation, Consumer<Sighting> then);
}

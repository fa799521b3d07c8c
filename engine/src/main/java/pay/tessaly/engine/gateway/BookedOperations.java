package pay.tessaly.engine.gateway;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.money.saga.OperationRef;

/** The cluster's own record of one kind of operation that each gateway has made. No other account has those. */
public interface BookedOperations {
    /** @param id the gateway's, or empty for a call that may have made nothing */
    record Operation(OperationRef ref, String id) {}

    /**
     * Finds one that the provider is unlikely to have archived. It answers once, on the reactor.
     *
     * @param then gets none if the books have none
     * @param failed is run if the books can't be read now
     */
    void find(int place, Consumer<Optional<Operation>> then, Runnable failed);

    /** False while some node's release lacks the query. */
    default boolean canBeAsked() {
        return true;
    }

    /** Finds none in place of one that fails the test. */
    default BookedOperations only(Predicate<Operation> test) {
        return canBeAsked()
                ? (place, then, failed) -> find(place, found -> then.accept(found.filter(test)), failed)
                : this;
    }
}

package pay.tessaly.engine.gateway;

import java.util.Optional;
import java.util.function.Consumer;
import pay.tessaly.money.saga.OperationRef;

/** The cluster's own record of what each gateway has captured. No other account has those operations. */
public interface BookedCaptures {
    /** @param operation the gateway's id */
    record Capture(OperationRef ref, String operation) {}

    /**
     * Finds one of a gateway's newest, which its provider is the least likely to have archived. It answers once, on the reactor.
     *
     * @param then gets none if the books have none
     * @param failed is run if the books can't be read now
     */
    void findNewest(int place, Consumer<Optional<Capture>> then, Runnable failed);
}

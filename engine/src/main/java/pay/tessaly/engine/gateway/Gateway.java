package pay.tessaly.engine.gateway;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * A card gateway, as one reactor sees it. An adapter for a real one implements this. Each request answers exactly once,
 * later, on the reactor, and never retries. It shows an operation only if that matches the call.
 */
public interface Gateway {
    GatewayProfile profile();

    /**
     * Whether a callback's operation, which has this {@link GatewayOperation#fingerprint}, can be this call's.
     *
     * @param hasItsId whether the call is known to have made an operation with that id. Any other hold must name the call's card
     */
    boolean makes(GatewayCall call, long fingerprint, boolean hasItsId);

    /** Asks for the operation, under a key that depends only on the call's ref. Its caller says how long to wait for the answer. */
    default void send(GatewayCall call, long timeoutMs, Consumer<GatewayResult> then) {
        send(call, timeoutMs, 0, (_, answer) -> then.accept(answer));
    }

    /** Takes the answers to many calls, so that none needs an object of its caller's while the gateway works. */
    @FunctionalInterface
    interface Listener {
        void onAnswer(long ticket, GatewayResult answer);
    }

    /** @param ticket is given back with the answer */
    void send(GatewayCall call, long timeoutMs, long ticket, Listener listener);

    /** Looks for the operation that was made for a call, in the search index. It moves no money. */
    void search(GatewayCall call, Consumer<GatewayResult> then);

    /** Like {@link #search}, but with no lag unless the profile {@link GatewayProfile#needsSearch needs the search}. */
    void lookUp(GatewayCall call, Consumer<GatewayResult> then);

    /**
     * Bars the call's key for good, so that no copy under it makes an operation from now on. The answer is that of {@link #searchAll},
     * with no lag, or {@code REJECTED} if the gateway can't tell. Only for a profile that has {@code CLOSES_KEYS}.
     */
    void closeKey(GatewayCall call, BiConsumer<GatewayResult, List<String>> then);

    /** Like {@link #search}. It also gives the ids of all the call's operations that succeeded, or await a shopper's challenge. */
    void searchAll(GatewayCall call, BiConsumer<GatewayResult, List<String>> then);

    /** Like {@link #search}, whatever the terms. It also gives all that were asked for under the reference, oldest first. */
    void searchAny(OperationRef ref, BiConsumer<GatewayResult, List<GatewayOperation>> then);

    /** Reads the call's operation by its id. */
    void read(GatewayCall call, String operation, Consumer<GatewayResult> then);

    /** Like {@link #read}, whatever the terms. An operation of another reference or type gives {@code REFERENCE_TAKEN}. */
    default void readAny(OperationRef ref, String operation, Consumer<GatewayResult> then) {
        readWithTerms(ref, operation, (answer, _) -> then.accept(answer));
    }

    /** Like {@link #readAny}. It also gives the operation, if it shows one. */
    void readWithTerms(OperationRef ref, String operation, BiConsumer<GatewayResult, List<GatewayOperation>> then);
}

package pay.tessaly.engine.gateway;

import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/** What one exchange with the gateway showed of an operation. */
public sealed interface GatewayResult {
    /**
     * @param passedAtMs when its shopper passed a challenge, or {@link #UNTOLD}
     * @param captureBeforeMs as an {@link Outcome}'s
     */
    record Decided(boolean succeeded, String operation, String declineCode, long passedAtMs, long captureBeforeMs)
            implements GatewayResult {
        static final long UNTOLD = Long.MAX_VALUE;

        public Decided(boolean succeeded, String operation) {
            this(succeeded, operation, "", UNTOLD, 0);
        }

        public Outcome toOutcome(OperationRef ref) {
            return new Outcome(
                    ref,
                    succeeded ? Outcome.Result.SUCCEEDED : Outcome.Result.DECLINED,
                    operation,
                    declineCode,
                    captureBeforeMs);
        }
    }

    /** @param actionUrl where an authorization waits for its shopper, or empty */
    record Pending(String operation, String actionUrl) implements GatewayResult {
        public Pending(String operation) {
            this(operation, "");
        }
    }

    /**
     * The gateway is over its capacity, and this request had no effect.
     *
     * @param retryAfterMs how long it asks to be left alone, or 0
     */
    record Throttled(long retryAfterMs) implements GatewayResult {}

    /** None of these means that the operation failed. */
    enum Nothing implements GatewayResult {
        /** A search found none. A request that is held up may still make one. */
        NOT_FOUND,
        /** The key gives only an error from now on. The operation exists already, or never will while the key is remembered. */
        KEY_SPOILED,
        /** The same, in an answer that names this key and says that it is a replay. So no copy can run any more. */
        ERROR_REPLAYED,
        /** The gateway found fault with this request, which had no effect. It says nothing of earlier copies. */
        REJECTED,
        /** The adapter lacks the call that closes keys. */
        NO_SUCH_CALL,
        /** A look-up found only an operation with other terms, as when an id that a restore forgot is used anew. */
        REFERENCE_TAKEN,
        /** The answer shows another call's operation. It says nothing of this one. */
        MISMATCH,
        /** An earlier request with this key is still running, as one of the last leader's may be. */
        STILL_RUNNING,
        /** The answer has an operation whose id can't be recorded. Like no answer, it settles nothing. */
        ID_TOO_LONG,
        /** The request never left, or was turned away for its key or account. It says nothing, but this copy had no effect. */
        NOT_ADMITTED,
        /** No answer, or one that says nothing. */
        NO_ANSWER
    }

    default boolean isOperation() {
        return this instanceof Decided || this instanceof Pending;
    }

    default boolean isSuccess() {
        return this instanceof Decided decided && decided.succeeded();
    }

    default boolean isStoredError() {
        return this == Nothing.KEY_SPOILED || this == Nothing.ERROR_REPLAYED;
    }

    /** Whether the gateway has dealt with the request. */
    default boolean isAnswer() {
        return result() != Meters.CallResult.NO_ANSWER && !(this instanceof Throttled);
    }

    /** Whether the request had no effect. It says nothing of earlier copies. */
    default boolean isRefusal() {
        return this instanceof Throttled || this == Nothing.REJECTED || this == Nothing.NOT_ADMITTED;
    }

    /** Whether it shows nothing of the gateway's service, not even that it is up. */
    default boolean isSilence() {
        return this == Nothing.NO_ANSWER || this == Nothing.NOT_ADMITTED;
    }

    default Meters.CallResult result() {
        return switch (this) {
            case Decided decided -> decided.succeeded() ? Meters.CallResult.SUCCEEDED : Meters.CallResult.DECLINED;
            case Pending _ -> Meters.CallResult.PENDING;
            case Nothing.NOT_FOUND -> Meters.CallResult.NOT_FOUND;
            case Nothing.KEY_SPOILED, Nothing.ERROR_REPLAYED -> Meters.CallResult.ERROR;
            case Nothing.REJECTED, Nothing.NO_SUCH_CALL -> Meters.CallResult.REJECTED;
            case Throttled _ -> Meters.CallResult.THROTTLED;
            case Nothing.MISMATCH, Nothing.REFERENCE_TAKEN -> Meters.CallResult.MISMATCH;
            case Nothing.STILL_RUNNING, Nothing.ID_TOO_LONG, Nothing.NOT_ADMITTED, Nothing.NO_ANSWER ->
                Meters.CallResult.NO_ANSWER;
        };
    }
}

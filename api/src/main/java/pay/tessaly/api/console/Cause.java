package pay.tessaly.api.console;

import java.util.Comparator;
import java.util.List;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.gateway.CallProgress;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;

/** Why an open payment isn't final yet. Of several that apply, the first is the one to tell. */
enum Cause {
    GATEWAY_ID_TOO_LONG("The gateway has an operation for the call, but its id is too long: it may have at most "
            + GatewayOperation.MAX_ID_CHARS + " characters. The call ends once the adapter gives a shorter one."),
    NEEDS_OPERATOR("A request may have moved money, and nothing can prove that it didn't. "
            + "Unless the gateway comes to answer it, ask the gateway's staff, and then use `tpay stuck settle`."),
    GATEWAY_SEARCH_BEHIND("The gateway's search misses operations that are known to exist, "
            + "so it can't show that this call moved no money. The call waits until the search has caught up."),
    GATEWAY_MISMATCH("The gateway, or a proxy before it, showed an operation that isn't this call's. "
            + "That settles nothing, and the gateway is asked again."),
    GATEWAY_NOT_ANSWERING("The gateway hasn't answered, so money may or may not have moved. "
            + "The call is repeated under the same key until the answer is definite."),
    GATEWAY_ERROR("The gateway answers the call with an error. The operation is searched for, "
            + "and gets a new key, or counts as declined, only once the old key provably moved no money."),
    GATEWAY_RATE_LIMIT("The gateway is at its rate limit, and the call is waiting for its turn."),
    GATEWAY_PENDING("The gateway has the operation but hasn't decided it. It will call back, and is polled meanwhile."),
    GATEWAY_CALL("A call to the gateway is under way, and its answer isn't overdue yet."),
    RESTORE("The cluster was restored, and sends nothing for this payment until it has searched the gateway "
            + "for what the lost cluster did. If there is no trace, it waits for `tpay recover --resume`."),
    LEDGER("The gateway's work is done, and the ledger has yet to acknowledge the entries."),
    CAPTURE_REQUEST("The funds are held until the caller captures or cancels this manual checkout."),
    SHOPPER("The shopper has yet to finish 3-D Secure. If they don't in time, the authorization is voided."),
    PAYMENT_METHOD("The card was declined, and the shop may send another until the order's retry_until.");

    private static final long OVERDUE_MS = 5000;

    private final String explanation;

    Cause(String explanation) {
        this.explanation = explanation;
    }

    void show(long forMs, List<CallProgress> calls, Placement placement, JsonBuffer json) {
        References references = new References(placement.clusterName());
        json.writeObjectPropertyStart("waiting")
                .writeStringProperty("cause", Json.name(this))
                .writeStringProperty("detail", explanation)
                .writeNumberProperty("for_ms", Math.max(0, forMs))
                .writeNumberProperty("open_calls", calls.size())
                .writePOJOProperty(
                        "references",
                        calls.stream()
                                .map(call -> references.reference(call.ref()))
                                .toList())
                .writeEndObject();
    }

    /** A request that waits for a very slow answer has no result to go by. */
    static Cause of(List<CallProgress> calls, long forMs, Cause withNoCall) {
        Cause cause =
                calls.stream().map(Cause::of).min(Comparator.naturalOrder()).orElse(withNoCall);
        boolean isUnanswered = calls.stream().anyMatch(call -> call.activity() != CallProgress.Activity.SAVING);
        return cause == GATEWAY_CALL && isUnanswered && forMs > OVERDUE_MS ? GATEWAY_NOT_ANSWERING : cause;
    }

    private static Cause of(CallProgress call) {
        return switch (call.doubt()) {
            case ID_TOO_LONG -> GATEWAY_ID_TOO_LONG;
            case UNPROVABLE -> NEEDS_OPERATOR;
            case SEARCH_BEHIND -> GATEWAY_SEARCH_BEHIND;
            case MISMATCH -> GATEWAY_MISMATCH;
            case NONE, NO_OUTCOME -> call.isHeld() ? RESTORE : ofLastResult(call);
        };
    }

    private static Cause ofLastResult(CallProgress call) {
        return switch (call.lastResult()) {
            case MISMATCH -> GATEWAY_MISMATCH;
            case NO_ANSWER -> GATEWAY_NOT_ANSWERING;
            case ERROR, REJECTED -> GATEWAY_ERROR;
            case THROTTLED -> GATEWAY_RATE_LIMIT;
            case PENDING -> GATEWAY_PENDING;
            case NOT_FOUND -> call.outcomeUnknown() ? GATEWAY_ERROR : GATEWAY_CALL;
            case SUCCEEDED, DECLINED -> GATEWAY_CALL;
            case null -> call.activity() == CallProgress.Activity.QUEUED ? GATEWAY_RATE_LIMIT : GATEWAY_CALL;
        };
    }
}

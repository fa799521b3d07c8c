package pay.tessaly.gatewaysimulator.rules;

import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;

/** The calls of the protocol. */
public enum CallKind {
    AUTHORIZATION(OperationType.AUTHORIZATION),
    CAPTURE(OperationType.CAPTURE),
    VOID(OperationType.VOID),
    REFUND(OperationType.REFUND),
    PAYOUT(OperationType.PAYOUT),
    READ(null),
    SEARCH(null),
    SETTLEMENTS(null),
    CLOSE_KEY(null),
    HOLDS(null),
    PROFILE(null),
    UNKNOWN(null);

    static final String READ_PREFIX = "/v1/operations/";

    private final @Nullable OperationType creates;

    CallKind(@Nullable OperationType creates) {
        this.creates = creates;
    }

    static CallKind of(Request request) {
        String path = Query.path(request);
        if (request.method().equals("GET")) {
            return switch (path) {
                case "/v1/operations" -> SEARCH;
                case "/v1/profile" -> PROFILE;
                case "/v1/holds" -> HOLDS;
                case "/v1/settlements" -> SETTLEMENTS;
                default -> path.startsWith(READ_PREFIX) ? READ : UNKNOWN;
            };
        }
        return switch (request.method().equals("POST") ? path : "") {
            case "/v1/authorizations" -> AUTHORIZATION;
            case "/v1/captures" -> CAPTURE;
            case "/v1/voids" -> VOID;
            case "/v1/refunds" -> REFUND;
            case "/v1/payouts" -> PAYOUT;
            case "/v1/keys/close" -> CLOSE_KEY;
            default -> UNKNOWN;
        };
    }

    boolean canMoveMoney() {
        return creates != null;
    }

    @Nullable
    OperationType creates() {
        return creates;
    }
}

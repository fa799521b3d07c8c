package pay.tessaly.engine.gateway;

import java.util.List;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.json.JsonValue;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.http.RetryAfter;

/**
 * Reads the bodies of {@link HttpGateway}'s answers. A faulty proxy can hand over another call's, so an operation
 * counts only if it has the {@link Fingerprint} of the call that asked.
 */
final class HttpAnswers {
    private static final long MAX_RETRY_AFTER_S = 3600;

    private HttpAnswers() {}

    static GatewayOperation operation(byte[] body) {
        return GatewayOperation.parse(body);
    }

    static List<GatewayOperation> operations(byte[] body, String name) {
        return field(body, name, JsonValue.Kind.ARRAY).members().stream()
                .map(GatewayOperation::read)
                .toList();
    }

    /** An empty list names no call, so a closing's answer counts only if it repeats the key. */
    static boolean closes(byte[] body, String key) {
        return hasText(body, "closed", key);
    }

    static JsonValue field(byte[] body, String name, JsonValue.Kind kind) {
        JsonValue field = JsonValue.parseLeniently(body).field(name);
        if (!field.is(kind)) {
            throw new MalformedException(name + " is missing");
        }
        return field;
    }

    static GatewayResult match(GatewayOperation operation, Fingerprint fingerprint, long expected) {
        return fingerprint.of(operation) == expected ? operation.gatewayResult() : GatewayResult.Nothing.MISMATCH;
    }

    /**
     * What a list of operations shows of one call. Its attempts may share their reference, so there can be several: then
     * a success counts before a pending one and that before a decline, and a later key's before an earlier one's.
     */
    static GatewayResult pick(List<GatewayOperation> found, String reference, long fingerprint, String terms) {
        GatewayResult best = GatewayResult.Nothing.NOT_FOUND;
        for (GatewayOperation operation : found) {
            if (!operation.reference().equals(reference)) {
                return GatewayResult.Nothing.MISMATCH;
            }
            GatewayResult next;
            if (Fingerprint.SHARED.of(operation) == fingerprint && !operation.isOnAnotherCard(terms)) {
                next = operation.gatewayResult();
            } else if (!operation.wasAskedFor() && !operation.parent().isEmpty()) {
                // It carries its parent's reference. Reading the parent shows whether that is the call's.
                next = new GatewayResult.Pending(operation.parent());
            } else {
                next = GatewayResult.Nothing.REFERENCE_TAKEN;
            }
            best = rank(next) >= rank(best) ? next : best;
        }
        return best;
    }

    private static int rank(GatewayResult gatewayResult) {
        return switch (gatewayResult) {
            case GatewayResult.Decided decided -> decided.succeeded() ? 4 : 2;
            case GatewayResult.Pending _ -> 3;
            default -> gatewayResult == GatewayResult.Nothing.NOT_FOUND ? 0 : 1;
        };
    }

    /** Any other 500 is a proxy's, and nothing is stored under the key. */
    static GatewayResult error(Response answer) {
        if (answer.equals(HttpGateway.ERROR_REPLAYED)) {
            return GatewayResult.Nothing.ERROR_REPLAYED;
        }
        return hasText(answer.body(), "code", "internal_error")
                ? GatewayResult.Nothing.KEY_SPOILED
                : GatewayResult.Nothing.NO_ANSWER;
    }

    private static boolean hasText(byte[] body, String name, String expected) {
        try {
            return JsonValue.parse(body).field(name).text().equals(expected);
        } catch (MalformedException _) {
            return false;
        }
    }

    /** There is no clock here, so a date counts only beside the answer's own {@code Date}. */
    static long retryAfterMs(Headers headers) {
        return Math.min(RetryAfter.ms(headers, Long.MAX_VALUE), 1000 * MAX_RETRY_AFTER_S);
    }
}

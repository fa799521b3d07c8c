package pay.tessaly.client;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request that went beyond its key's limits.
 *
 * @param amount 0 if the request can let any amount be paid
 * @param key the name of the key that asked
 * @param errorCode why it was refused once it was approved
 */
public record Approval(
        String id,
        Status status,
        String cause,
        @Nullable String currency,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long amount,
        Request request,
        String key,
        @Nullable String actor,
        Instant createdAt,
        @Nullable String decidedBy,
        @Nullable String errorCode) {
    public enum Status {
        AWAITING_APPROVAL,
        APPROVED,
        COMPLETED,
        FAILED,
        REJECTED,
        EXPIRED
    }

    public record Request(
            String method,
            String path,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Object> body) {}
}

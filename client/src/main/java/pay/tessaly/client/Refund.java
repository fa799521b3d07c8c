package pay.tessaly.client;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code fee} and {@code tax} are the parts of the amount that the platform gives back.
 *
 * @param reason why it failed
 * @param refundReason why it was asked for
 * @param key the name of the key that made it
 * @param failedLate only in a checkout's list: it succeeded, and the gateway declined it later
 * @param funding what goes back to each of the leg's sources. The card gets the rest
 */
public record Refund(
        String id,
        Status status,
        long version,
        @Nullable String reason,
        String checkout,
        @Nullable String seller,
        long amount,
        long fee,
        long tax,
        @Nullable String declineCode,
        @Nullable String refundReason,
        @Nullable String key,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> metadata,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean failedLate,
        @Nullable String platform,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long platformShare,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Funding> funding) {
    public enum Status {
        PENDING,
        SUCCEEDED,
        FAILED
    }
}

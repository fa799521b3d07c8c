package pay.tessaly.client;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/** @param returnedAmount what has come back, which may be a part of the amount */
public record Payout(
        String id,
        Status status,
        long version,
        @Nullable String reason,
        String seller,
        String currency,
        long amount,
        @Nullable String gateway,
        @Nullable String declineCode,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long returnedAmount) {
    public enum Status {
        PENDING,
        PAID,
        FAILED,
        RETURNED
    }
}

package pay.tessaly.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How much of a leg to capture. The amount defaults to the leg's, and fee and tax to their share of it.
 *
 * @param id see {@link #named}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record LegTerms(
        @Nullable Long amount,
        @Nullable Long fee,
        @Nullable Long tax,
        @Nullable String id) {
    public static final LegTerms WHOLE = new LegTerms(null, null, null);

    public LegTerms(@Nullable Long amount, @Nullable Long fee, @Nullable Long tax) {
        this(amount, fee, tax, null);
    }

    public static LegTerms reducedTo(long amount) {
        return new LegTerms(amount, null, null);
    }

    /** Names the capture, as by its parcel's number. Without a name, a second parcel of the same amount would pass for a repeat of the first. */
    public LegTerms named(String captureId) {
        return new LegTerms(amount, fee, tax, captureId);
    }

    public String toJson() {
        return Tessaly.JSON.writeValueAsString(this);
    }
}

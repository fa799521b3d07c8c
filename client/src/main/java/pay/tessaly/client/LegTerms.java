package pay.tessaly.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** How much of a leg to capture. The amount defaults to the leg's, and fee and tax to their share of it. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record LegTerms(
        @Nullable Long amount, @Nullable Long fee, @Nullable Long tax) {
    public static final LegTerms WHOLE = new LegTerms(null, null, null);

    public static LegTerms reducedTo(long amount) {
        return new LegTerms(amount, null, null);
    }

    public String toJson() {
        return Tessaly.JSON.writeValueAsString(this);
    }
}

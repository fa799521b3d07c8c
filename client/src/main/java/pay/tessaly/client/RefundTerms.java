package pay.tessaly.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How much of a leg to refund, and who bears it. The seller bears what fee, tax and the platform's share leave.
 *
 * @param amount gross, so the card and the leg's sources share it
 * @param fee what the platform gives back of its fee, or null for the share that goes with the amount
 * @param tax the same, of the tax
 */
public record RefundTerms(
        long amount, @Nullable Long fee, @Nullable Long tax, long platformShare) {
    public static RefundTerms of(long amount) {
        return new RefundTerms(amount, null, null, 0);
    }

    public RefundTerms withFee(long givenBack) {
        return new RefundTerms(amount, givenBack, tax, platformShare);
    }

    public RefundTerms withTax(long givenBack) {
        return new RefundTerms(amount, fee, givenBack, platformShare);
    }

    public RefundTerms withPlatformShare(long borne) {
        return new RefundTerms(amount, fee, tax, borne);
    }

    /** @param leg a seller, or the name of a platform leg */
    public Map<String, Object> fieldsFor(String leg) {
        Map<String, Object> fields = new HashMap<>(Map.of("seller", leg, "amount", amount));
        if (fee != null) {
            fields.put("fee", fee);
        }
        if (tax != null) {
            fields.put("tax", tax);
        }
        if (platformShare != 0) {
            fields.put("platform_share", platformShare);
        }
        return fields;
    }
}

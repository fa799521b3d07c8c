package pay.tessaly.client;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * A refund of all that remained. It has failed if any of its refunds has, and the others stand.
 *
 * @param refunds one for each leg that had money left
 */
public record FullRefund(
        String id,
        Refund.Status status,
        String checkout,
        long amount,
        List<Refund> refunds,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Funding> funding) {}

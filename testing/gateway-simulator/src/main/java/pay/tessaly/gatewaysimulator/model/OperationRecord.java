package pay.tessaly.gatewaysimulator.model;

import org.jspecify.annotations.Nullable;

/**
 * One operation in the gateway's true record. Times are microseconds since the epoch. Owner ids are inherited, so a
 * refund has its capture's seller and its authorization's checkout.
 *
 * @param issuerDeclined declined by the issuer or bank, and not by a rule such as an earlier void
 * @param seller a capture's seller or a payout's destination. It is null for a capture of a whole order
 * @param refund set only on a refund that a client asked for
 * @param createdUs when its first call took effect, which is also when the work on it began
 * @param decidedUs 0 while it is pending
 * @param workEndUs when its first call had been answered and it had been decided; 0 until then
 * @param faulted whether a call or callback with its reference was dropped, held up, failed or met silence
 */
public record OperationRecord(
        String id,
        OperationType type,
        OperationStatus status,
        boolean issuerDeclined,
        long amount,
        String currency,
        @Nullable String parent,
        @Nullable String checkout,
        @Nullable String seller,
        @Nullable String payout,
        @Nullable String refund,
        long createdUs,
        long decidedUs,
        long workEndUs,
        boolean faulted) {
    public long workStartUs() {
        return createdUs;
    }
}

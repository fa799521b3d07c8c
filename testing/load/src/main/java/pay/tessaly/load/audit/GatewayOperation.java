package pay.tessaly.load.audit;

import com.fasterxml.jackson.annotation.JsonFormat;
import pay.tessaly.gatewaysimulator.model.OperationType;

/**
 * An operation in the gateway's own record, on the run's clock. An owner's id is empty where it doesn't apply.
 *
 * @param transfer the id of the payout, or of the refund that a client asked for
 * @param workFromUs the start of the span in which the gateway was working on it
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record GatewayOperation(
        String id,
        OperationType type,
        Outcome outcome,
        long amount,
        String currency,
        String checkout,
        String seller,
        String transfer,
        long createdUs,
        long decidedUs,
        long workFromUs,
        long workToUs,
        boolean faulted) {

    /** One leg's part of an operation on a capture of a whole order. */
    GatewayOperation ofLeg(String leg, long part) {
        return new GatewayOperation(
                id,
                type,
                outcome,
                part,
                currency,
                checkout,
                leg,
                transfer,
                createdUs,
                decidedUs,
                workFromUs,
                workToUs,
                faulted);
    }

    public enum Outcome {
        PENDING,
        SUCCEEDED,
        DECLINED_BY_ISSUER,
        /** Declined by the gateway's own rules, as a capture after a void is. */
        DECLINED_BY_RULE
    }
}

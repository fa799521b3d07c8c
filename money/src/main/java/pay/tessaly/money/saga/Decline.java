package pay.tessaly.money.saga;

/** The gateway's word that a capture, refund or payout is declined. It may have succeeded first, but never will again. */
public record Decline(OperationRef ref, String operation, String currency, long amount) {
    public OperationName name() {
        return OperationName.of(ref, operation);
    }
}

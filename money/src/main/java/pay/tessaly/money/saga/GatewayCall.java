package pay.tessaly.money.saga;

/**
 * A committed intent to make one gateway operation. The same ref always comes with the same request.
 *
 * @param sinceMs when the intent was committed, by the wall clock. Its key wasn't used before
 * @param subject the payment method, or the gateway's id of the operation that this one builds on
 * @param reason why a void's or reversal's checkout is undone, which the gateway keeps for a restore. A capture has one once
 *     it {@link #isBarred is barred}, or if it {@link #isPerLeg is of one leg}. An authorization's is its {@link #returnUrl}. Otherwise empty
 */
public record GatewayCall(OperationRef ref, long sinceMs, long amount, String currency, String subject, String reason) {
    /** Starts the reason of a capture that its client asked for alone. The capture's terms follow. */
    public static final String PER_LEG = "per_leg:";

    public boolean isPerLeg() {
        return reason.startsWith(PER_LEG);
    }

    /** Whether it is a capture whose hold is voided. No copy can succeed any more, so it need only be looked up. */
    public boolean isBarred() {
        return ref.kind() == OperationRef.Kind.CAPTURE && !reason.isEmpty() && !isPerLeg();
    }

    /** Where an authorization's shopper goes after a challenge, or empty if the order allows none. */
    public String returnUrl() {
        return ref.kind() == OperationRef.Kind.AUTHORIZATION ? reason : "";
    }

    public GatewayCall because(String why) {
        return new GatewayCall(ref, sinceMs, amount, currency, subject, why);
    }
}

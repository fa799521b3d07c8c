package pay.tessaly.money.saga;

/**
 * A committed intent to make one gateway operation. The same ref always comes with the same fields.
 *
 * @param sinceMs when the intent was committed, by the wall clock. Its key wasn't used before
 * @param subject the payment method, or the gateway's id of the operation that this one builds on
 * @param reason why a void's or reversal's checkout is undone, otherwise empty. The gateway keeps it, for a restore
 */
public record GatewayCall(OperationRef ref, long sinceMs, long amount, String currency, String subject, String reason) {
    public GatewayCall because(String why) {
        return new GatewayCall(ref, sinceMs, amount, currency, subject, why);
    }
}

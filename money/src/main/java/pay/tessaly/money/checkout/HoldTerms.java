package pay.tessaly.money.checkout;

import java.util.HexFormat;
import pay.tessaly.base.HashRange;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * What the gateway keeps of an authorization in its {@code metadata.terms}: a digest of the payment method, which an operation
 * doesn't name. A restore can lose an order and leave its hold, and a later order under that id may be for another card.
 * Gateways keep these for good, so the digest can never change.
 */
public final class HoldTerms {
    private HoldTerms() {}

    public static String of(Order order, GatewayNumber gateway) {
        return HexFormat.of().toHexDigits(HashRange.hash(order.tokenAt(gateway)));
    }

    /** Empty terms agree with any. Releases before 0.5 sent none, and a search for spare holds asks for none. */
    public static boolean agree(String some, String others) {
        return some.isEmpty() || others.isEmpty() || some.equals(others);
    }
}

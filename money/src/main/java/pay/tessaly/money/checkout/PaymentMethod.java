package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * A token, and the one gateway at which it works.
 *
 * @param place in the cluster's list of gateways, from 0
 */
public record PaymentMethod(int place, String token) implements Encodable {
    public static final int MAX_PER_ORDER = 8;

    public GatewayNumber gateway() {
        return GatewayNumber.of(place + 1);
    }

    @Override
    public void write(Encoder out) {
        out.number(place).text(token);
    }

    static PaymentMethod read(Decoder in) {
        return new PaymentMethod(in.count(), in.text());
    }

    /** Leaves the token out, so that it can't reach a log. */
    @Override
    public String toString() {
        return "PaymentMethod[" + place + ']';
    }
}

package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * An order's leave for the gateway to challenge its shopper.
 *
 * @param timeoutS how long the shopper then has
 */
public record ThreeDSecure(String returnUrl, int timeoutS) implements Encodable {
    public static final int DEFAULT_TIMEOUT_S = 600;
    public static final int MAX_TIMEOUT_S = 3600;

    @Override
    public void write(Encoder out) {
        out.text(returnUrl).number(timeoutS);
    }

    static ThreeDSecure read(Decoder in) {
        return new ThreeDSecure(in.text(), in.count());
    }
}

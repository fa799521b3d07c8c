package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Origin;

/**
 * Whom a run pays: every seller whose payable balance in this currency is above the minimum.
 *
 * @param gateway the one that pays them all. Unless one is recorded, each is paid by one that has the money
 */
public record Terms(String currency, long minimum, GatewayNumber gateway) implements Encodable {
    public Terms(String currency, long minimum) {
        this(currency, minimum, GatewayNumber.BY_HASH);
    }

    @Override
    public void write(Encoder out) {
        Origin.UNKNOWN.at(gateway).writeIfKnown(out).text(currency).number(minimum);
    }

    public static Terms read(Decoder in) {
        GatewayNumber gateway = Origin.readIfKnown(in).gateway();
        return new Terms(in.text(), in.number(), gateway);
    }
}

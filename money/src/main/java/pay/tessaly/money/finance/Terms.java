package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Whom a run pays: every seller whose payable balance in this currency is above the minimum. */
public record Terms(String currency, long minimum) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.text(currency).number(minimum);
    }

    public static Terms read(Decoder in) {
        return new Terms(in.text(), in.number());
    }
}

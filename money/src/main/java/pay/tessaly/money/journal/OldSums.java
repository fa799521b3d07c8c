package pay.tessaly.money.journal;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** What the entries between two positions add up to. See {@link GatewayFunds#sumOld}. */
public record OldSums(long from, long next, GatewayTotals sums) implements Encodable {
    @Override
    public void write(Encoder out) {
        sums.write(out.number(from).number(next));
    }

    public static OldSums read(Decoder in) {
        return new OldSums(in.number(), in.number(), new GatewayTotals().load(in));
    }
}

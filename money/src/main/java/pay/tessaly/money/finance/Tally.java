package pay.tessaly.money.finance;

import java.math.BigInteger;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A number of sellers or payouts, and their amounts together. */
public record Tally(long count, BigInteger amount) implements Encodable {
    public static final Tally ZERO = new Tally(0, BigInteger.ZERO);

    public Tally plus(Tally other) {
        return new Tally(count + other.count, amount.add(other.amount));
    }

    @Override
    public void write(Encoder out) {
        out.number(count).bytes(amount.toByteArray());
    }

    public static Tally read(Decoder in) {
        return new Tally(in.number(), in.bigInteger());
    }
}

package pay.tessaly.money.saga;

import java.math.BigInteger;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Some gateways, as a bit for each one's place. */
public record GatewaySet(BigInteger bits) implements Encodable {
    public static final GatewaySet NONE = new GatewaySet(BigInteger.ZERO);
    public static final GatewaySet ALL = new GatewaySet(BigInteger.ZERO.not());

    public GatewaySet with(int place) {
        return new GatewaySet(bits.setBit(place));
    }

    public GatewaySet with(GatewaySet others) {
        return new GatewaySet(bits.or(others.bits));
    }

    public boolean has(int place) {
        return bits.testBit(place);
    }

    public boolean overlaps(GatewaySet others) {
        return bits.and(others.bits).signum() != 0;
    }

    public boolean isEmpty() {
        return bits.signum() == 0;
    }

    /** Not for {@link #ALL}. */
    public IntStream places() {
        return IntStream.range(0, bits.bitLength()).filter(this::has);
    }

    @Override
    public void write(Encoder out) {
        out.bytes(bits.toByteArray());
    }

    public static GatewaySet read(Decoder in) {
        byte[] bits = in.bytes();
        return bits.length == 0 ? NONE : new GatewaySet(new BigInteger(bits));
    }
}

package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * The most that a sweep's paid and pending payouts may add up to, by what the provider has. Since V0_8.
 *
 * @param now a seller who doesn't fit under it is {@link Postponed}
 * @param later once the provider's pending money is available too. Nobody waits for more than that
 */
public record Ceiling(long now, long later) implements Encodable {
    public static final Ceiling NONE = new Ceiling(Long.MAX_VALUE, Long.MAX_VALUE);

    public boolean isNone() {
        return equals(NONE);
    }

    @Override
    public void write(Encoder out) {
        out.number(now).number(later);
    }

    static Ceiling read(Decoder in) {
        return new Ceiling(in.number(), in.number());
    }
}

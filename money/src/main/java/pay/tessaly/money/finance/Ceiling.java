package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What a provider's balance allows a sweep. Since V0_8.
 *
 * @param now the most that its paid and pending payouts may add up to. A seller who doesn't fit is {@link Postponed}
 * @param later all that the provider has, with what is pending. A seller who was postponed before this step waits for no more than that
 * @param isLifted nothing is on its way, so those sellers are paid whether they fit or not
 */
public record Ceiling(long now, long later, boolean isLifted) implements Encodable {
    public static final Ceiling NONE = new Ceiling(Long.MAX_VALUE, Long.MAX_VALUE, true);

    public boolean isNone() {
        return equals(NONE);
    }

    @Override
    public void write(Encoder out) {
        out.number(now).number(later).flag(isLifted);
    }

    static Ceiling read(Decoder in) {
        return new Ceiling(in.number(), in.number(), in.flag());
    }
}

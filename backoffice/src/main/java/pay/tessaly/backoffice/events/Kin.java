package pay.tessaly.backoffice.events;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Ownership;

/**
 * What a reader of a shard's events must know of its splits. It follows an {@link EventPage}, and takes no bytes for a
 * shard that has had none.
 *
 * @param parentsEnd see {@link Ownership#parentsEnd}
 */
public record Kin(long parentsEnd, int lastChild) implements Encodable {
    private static final Kin NONE = new Kin(0, Ownership.NO_SHARD);

    static Kin of(Ownership ownership) {
        return new Kin(ownership.parentsEnd(), ownership.lastHeir());
    }

    @Override
    public void write(Encoder out) {
        if (!equals(NONE)) {
            out.number(parentsEnd).number(lastChild + 1);
        }
    }

    public static Kin read(Decoder in) {
        return in.remaining() == 0 ? NONE : new Kin(in.number(), in.count() - 1);
    }
}

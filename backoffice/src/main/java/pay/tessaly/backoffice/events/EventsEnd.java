package pay.tessaly.backoffice.events;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * The position after a shard's last event.
 *
 * @param kin null unless the shard vouches that every outcome that it has acknowledged lies before that position
 */
public record EventsEnd(long position, @Nullable Kin kin) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.number(position);
        if (kin != null) {
            kin.write(out.flag(true));
        }
    }

    public static EventsEnd read(Decoder in) {
        return new EventsEnd(in.number(), in.remaining() > 0 && in.flag() ? Kin.read(in) : null);
    }
}

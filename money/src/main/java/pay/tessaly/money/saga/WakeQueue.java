package pay.tessaly.money.saga;

import java.util.Comparator;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Names one deadline index of {@link ParkedSagas}.
 *
 * @param place see {@link Saga#place}
 * @param urgent see {@link Saga#isUrgent}
 */
public record WakeQueue(int place, boolean urgent) implements Encodable, Comparable<WakeQueue> {
    private static final int ANY_PLACE = -1;
    private static final Comparator<WakeQueue> ORDER =
            Comparator.comparingInt(WakeQueue::place).thenComparing(queue -> !queue.urgent);

    /** Below V0_8, the sagas of all gateways are in these two. */
    public static WakeQueue mixed(boolean urgent) {
        return new WakeQueue(ANY_PLACE, urgent);
    }

    public boolean isMixed() {
        return place == ANY_PLACE;
    }

    @Override
    public int compareTo(WakeQueue other) {
        return ORDER.compare(this, other);
    }

    @Override
    public void write(Encoder out) {
        out.number(place).flag(urgent);
    }

    public static WakeQueue read(Decoder in) {
        return new WakeQueue(in.count(), in.flag());
    }
}

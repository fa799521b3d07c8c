package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/** When a refund or payout became final. Release 0.2 kept no such time, so the binary form leaves out an unknown one. */
public final class FinishTime {
    public static final long UNKNOWN = 0;

    /** It comes before the saga's phase, and is no phase's number. */
    private static final int FOLLOWS = 101;

    private FinishTime() {}

    public static Encoder write(long finishedAtMs, Encoder out) {
        return finishedAtMs == UNKNOWN ? out : out.number(FOLLOWS).number(finishedAtMs);
    }

    public static long read(Decoder in) {
        if (in.fork().number() != FOLLOWS) {
            return UNKNOWN;
        }
        in.number();
        return in.number();
    }
}

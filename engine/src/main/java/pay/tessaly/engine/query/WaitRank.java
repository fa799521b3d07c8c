package pay.tessaly.engine.query;

import java.util.Comparator;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A saga's place in a list of the stuck: longest wait first, and then by key. Others that finish don't move it. */
public record WaitRank(long sinceMs, String key) implements Comparable<WaitRank>, Encodable {
    /** Before every saga. */
    public static final WaitRank START = new WaitRank(0, "");

    private static final Comparator<WaitRank> ORDER =
            Comparator.comparingLong(WaitRank::sinceMs).thenComparing(WaitRank::key);

    public boolean isAfter(WaitRank other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(WaitRank other) {
        return ORDER.compare(this, other);
    }

    @Override
    public void write(Encoder out) {
        out.number(sinceMs).text(key);
    }

    static WaitRank read(Decoder in) {
        return new WaitRank(in.number(), in.text());
    }
}

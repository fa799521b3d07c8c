package pay.tessaly.cluster.store;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A place in a Raft log, ordered as elections order logs. */
public record LogPosition(int term, long index) implements Encodable {
    public static final LogPosition EMPTY = new LogPosition(0, 0);

    public boolean isBefore(LogPosition other) {
        return term < other.term || (term == other.term && index < other.index);
    }

    public LogPosition max(LogPosition other) {
        return isBefore(other) ? other : this;
    }

    @Override
    public void write(Encoder out) {
        out.number(term).number(index);
    }

    public static LogPosition read(Decoder in) {
        return new LogPosition(in.count(), in.number());
    }
}

package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A moment on the steady clock of a shard's leader. It means nothing to any other.
 *
 * @param term the entry with which that leader started
 */
public record LeaderTime(long term, long atMs) implements Encodable {
    public LeaderTime plus(long spanMs) {
        return new LeaderTime(term, atMs + spanMs);
    }

    public boolean isBefore(LeaderTime other) {
        return term == other.term && atMs < other.atMs;
    }

    @Override
    public void write(Encoder out) {
        out.number(term).number(atMs);
    }

    public static LeaderTime read(Decoder in) {
        return new LeaderTime(in.number(), in.number());
    }
}

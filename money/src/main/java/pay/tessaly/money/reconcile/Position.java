package pay.tessaly.money.reconcile;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What one gateway holds for the platform, by the rows of its own feed up to {@code seq}.
 *
 * @param feed names the feed by its first operation
 */
public record Position(String feed, long seq, Sums net) implements Encodable {
    public static Position atStartOf(String feed) {
        return new Position(feed, 0, new Sums());
    }

    /** This one with the rows up to a later one. */
    public Position plus(long lastSeq, Sums rows) {
        Sums sum = new Sums();
        sum.add(net);
        sum.add(rows);
        return new Position(feed, lastSeq, sum);
    }

    @Override
    public void write(Encoder out) {
        net.write(out.text(feed).number(seq));
    }

    public static Position read(Decoder in) {
        return new Position(in.text(), in.number(), Sums.read(in));
    }
}

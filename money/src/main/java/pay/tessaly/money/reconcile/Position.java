package pay.tessaly.money.reconcile;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What one gateway holds for the platform, by the rows of its own feed up to {@code seq}.
 *
 * @param feed names the feed by its first operation
 * @param witness the id of one of the cluster's operations that has a row, which the first needn't be, or a space if all rows are of others. It is empty below V0_5
 */
public record Position(String feed, long seq, Sums net, String witness) implements Encodable {
    /** It is no row's seq. */
    private static final long WITNESS_FOLLOWS = -1;

    public static Position atStartOf(String feed) {
        return new Position(feed, 0, new Sums(), "");
    }

    public Position with(String operation) {
        return new Position(feed, seq, net, operation);
    }

    /** This one with the rows up to a later one. */
    public Position plus(long lastSeq, Sums rows) {
        Sums sum = new Sums();
        sum.add(net);
        sum.add(rows);
        return new Position(feed, lastSeq, sum, witness);
    }

    @Override
    public void write(Encoder out) {
        out.text(feed);
        if (!witness.isEmpty()) {
            out.number(WITNESS_FOLLOWS).text(witness);
        }
        net.write(out.number(seq));
    }

    public static Position read(Decoder in) {
        String feed = in.text();
        long first = in.number();
        String witness = first == WITNESS_FOLLOWS ? in.text() : "";
        return new Position(feed, first == WITNESS_FOLLOWS ? in.number() : first, Sums.read(in), witness);
    }
}

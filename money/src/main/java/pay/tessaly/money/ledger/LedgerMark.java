package pay.tessaly.money.ledger;

import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * How far a ledger shard had got at one moment.
 *
 * @param end every entry of that moment has a position below it, and no later one has
 * @param postedUpTo by outbox stream, the number of the last entry that was posted
 */
public record LedgerMark(long end, Map<Integer, Long> postedUpTo) implements Encodable {
    public boolean hasPosted(int stream, long number) {
        return number <= postedUpTo.getOrDefault(stream, 0L);
    }

    @Override
    public void write(Encoder out) {
        out.number(end)
                .list(
                        postedUpTo.entrySet(),
                        (mark, to) -> to.number(mark.getKey()).number(mark.getValue()));
    }

    public static LedgerMark read(Decoder in) {
        long end = in.number();
        Map<Integer, Long> postedUpTo = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            postedUpTo.put(in.count(), in.number());
        }
        return new LedgerMark(end, postedUpTo);
    }
}

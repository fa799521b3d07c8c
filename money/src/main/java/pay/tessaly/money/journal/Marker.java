package pay.tessaly.money.journal;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A seller's accounts just after one entry. Marker {@code n} follows their entry number {@code n * EVERY}, and only
 * markers have index keys, so a statement costs a binary search and a short walk.
 */
public record Marker(long postedAtMs, long position, Totals totals) implements Encodable {
    public static final int EVERY = 64;

    /** No id starts with this sign. */
    static String key(String seller, String currency, long number) {
        return '@' + seller + ':' + currency + number;
    }

    @Override
    public void write(Encoder out) {
        totals.write(out.number(postedAtMs).number(position));
    }

    static Marker read(Decoder in) {
        return new Marker(in.number(), in.number(), Totals.ofSeller().load(in));
    }
}

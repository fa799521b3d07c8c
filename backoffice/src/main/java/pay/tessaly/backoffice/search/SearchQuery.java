package pay.tessaly.backoffice.search;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Asks one shard for the sagas that have a term, last changed first.
 *
 * @param before only those whose {@link Hits.Hit#place} is lower
 * @param asOf what the answer before gave as {@link Searched#asOf}, or 0. It is {@link #UNDATED} below V0_6
 */
public record SearchQuery(Term term, long before, int limit, long asOf) implements Encodable {
    public static final long FROM_THE_TOP = Long.MAX_VALUE;
    public static final long UNDATED = -1;

    @Override
    public void write(Encoder out) {
        term.write(out);
        out.number(before).number(limit);
        if (asOf != UNDATED) {
            out.number(asOf);
        }
    }

    static SearchQuery read(Decoder in) {
        return new SearchQuery(Term.read(in), in.number(), in.count(), in.remaining() == 0 ? UNDATED : in.number());
    }
}

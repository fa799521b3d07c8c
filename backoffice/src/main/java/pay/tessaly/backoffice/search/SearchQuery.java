package pay.tessaly.backoffice.search;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Asks one shard for the sagas that have a term, last changed first.
 *
 * @param before only those whose {@link Hits.Hit#place} is lower
 */
public record SearchQuery(Term term, long before, int limit) implements Encodable {
    public static final long FROM_THE_TOP = Long.MAX_VALUE;

    @Override
    public void write(Encoder out) {
        term.write(out);
        out.number(before).number(limit);
    }

    static SearchQuery read(Decoder in) {
        return new SearchQuery(Term.read(in), in.number(), in.count());
    }
}

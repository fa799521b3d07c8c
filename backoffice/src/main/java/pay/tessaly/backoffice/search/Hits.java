package pay.tessaly.backoffice.search;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.saga.Saga;

/**
 * One shard's answer to a {@link SearchQuery}. It may have fewer than the limit and still not be the end.
 *
 * @param next the {@link SearchQuery#before} to go on with, or {@link #END}
 * @param isComplete false if the shard's newest sagas weren't looked at
 */
public record Hits(List<Hit> hits, long next, boolean isComplete) implements Encodable {
    /** No record is at a position below it. */
    public static final long END = 1;

    /** @param place its record's position, or for a saga in memory a number above all positions */
    public record Hit(long place, Saga saga) {
        public long createdAtMs() {
            return saga instanceof Refund refund ? refund.createdAtMs() : ((Checkout) saga).createdAtMs();
        }

        static Hit read(Decoder in) {
            long place = in.number();
            String key = in.text();
            return new Hit(place, Saga.hasOwner(key) ? Refund.read(key, in) : Checkout.read(key, in));
        }
    }

    @Override
    public void write(Encoder out) {
        out.list(hits, (hit, to) -> hit.saga.write(to.number(hit.place).text(hit.saga.key())));
        out.number(next).flag(isComplete);
    }

    public static Hits read(Decoder in) {
        return new Hits(in.list(Hit::read), in.number(), in.flag());
    }
}

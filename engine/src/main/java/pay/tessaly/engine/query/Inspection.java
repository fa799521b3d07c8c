package pay.tessaly.engine.query;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.gateway.CallProgress;
import pay.tessaly.money.checkout.Checkout;

/**
 * A checkout, and what its shard's leader is doing about each of its open calls.
 *
 * @param rankedAtMs the time that its shard sorts the stuck by, which a cursor must use too. It isn't always the
 *     checkout's own, since a capture that was sent early is stored with an earlier time than it has in flight
 */
public record Inspection(Checkout checkout, List<CallProgress> calls, long rankedAtMs) implements Encodable {
    /** Leads a time that isn't the checkout's own, since V0_3. No id is this long. */
    private static final int RANKED = 127;

    public WaitRank rank() {
        return new WaitRank(rankedAtMs, checkout.key());
    }

    @Override
    public void write(Encoder out) {
        if (rankedAtMs != checkout.waitingSinceMs()) {
            out.number(RANKED).number(rankedAtMs);
        }
        checkout.write(out.text(checkout.key()));
        out.list(calls, CallProgress::write);
    }

    public static Inspection read(Decoder in) {
        boolean isRanked = in.skipIf(RANKED);
        long rankedAtMs = isRanked ? in.number() : 0;
        Checkout checkout = Checkout.read(in.text(), in);
        return new Inspection(checkout, in.list(CallProgress::read), isRanked ? rankedAtMs : checkout.waitingSinceMs());
    }
}

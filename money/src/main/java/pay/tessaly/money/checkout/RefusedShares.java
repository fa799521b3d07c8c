package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Split;

/**
 * The fee and tax that a refund would have given back, had it not failed at once. It reserves nothing, so its own shares can't tell
 * a request with {@code "fee": 0} from one without, and a client that reused the id for the other would get 200.
 *
 * @param usual in proportion to the leg
 * @param meant what the request made of that
 */
record RefusedShares(Split usual, Split meant) implements Encodable {
    static RefusedShares of(Split leg, long amount, Allocation asked) {
        Split share = leg.share(Math.min(amount, leg.amount()));
        var usual = new Split(amount, share.fee(), share.tax());
        return new RefusedShares(usual, asked.applyTo(usual));
    }

    @Override
    public void write(Encoder out) {
        usual.write(out);
        meant.write(out);
    }

    static RefusedShares read(Decoder in) {
        return new RefusedShares(Split.read(in), Split.read(in));
    }
}

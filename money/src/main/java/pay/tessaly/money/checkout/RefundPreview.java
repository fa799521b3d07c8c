package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Funding;

/**
 * What a refund of one leg would give back now, and the limits of what a client may state.
 *
 * @param amount what was asked for, or all that is left if that is less
 * @param funding the sources' shares of it. The card gets the rest
 * @param chargedToSeller what the seller bears of the leg's chargebacks, and so the most that can be taken over
 */
public record RefundPreview(
        String seller, long amount, Funding funding, long feeLeft, long taxLeft, long chargedToSeller)
        implements Encodable {
    public static RefundPreview of(Refundable refundable, String checkout, Order.Leg leg, long asked) {
        LegBalance balance = refundable.find(checkout, leg.seller());
        long amount = Math.clamp(balance.refundable(leg.split()), 0, asked);
        return new RefundPreview(
                leg.seller(),
                amount,
                amount == 0 ? Funding.NONE : balance.nextFunding(leg, amount),
                balance.feeLeft(leg.split()),
                balance.taxLeft(leg.split()),
                Math.max(0, balance.bySeller - balance.reallocations.posted().amount()));
    }

    @Override
    public void write(Encoder out) {
        funding.write(out.text(seller).number(amount));
        out.number(feeLeft).number(taxLeft).number(chargedToSeller);
    }

    public static RefundPreview read(Decoder in) {
        return new RefundPreview(in.text(), in.number(), Funding.read(in), in.number(), in.number(), in.number());
    }
}

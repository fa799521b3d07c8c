package pay.tessaly.money.checkout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What a leg's totals lack because of how its chargebacks of release 0.2 were taken over. Each is a difference, so it holds
 * whatever the leg has had since.
 *
 * @param breaks the numbers of those that its chargebacks opened
 * @param slips what it took back of a break that it shared with another leg
 */
public record Correction(
        String checkout,
        String seller,
        long chargedBack,
        long bySeller,
        long refunded,
        long refundedFee,
        long refundedTax,
        List<Integer> breaks,
        List<Slip> slips)
        implements Encodable {
    /** @param lacking what the operation's entries should have added to the clearing account, and didn't */
    public record Slip(int breakNumber, String operation, String currency, long lacking) {}

    /** It only has the leg's shares worked out again. */
    public static Correction review(String checkout, String seller) {
        return new Correction(checkout, seller, 0, 0, 0, 0, 0, List.of(), List.of());
    }

    public boolean isReview() {
        return equals(review(checkout, seller));
    }

    @Override
    public void write(Encoder out) {
        out.text(checkout).text(seller).number(chargedBack).number(bySeller);
        out.number(refunded).number(refundedFee).number(refundedTax).list(breaks, (each, to) -> to.number(each));
        out.list(
                slips,
                (each, to) -> to.number(each.breakNumber)
                        .text(each.operation)
                        .text(each.currency)
                        .number(each.lacking));
    }

    public static Correction read(Decoder in) {
        return new Correction(
                in.text(),
                in.text(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.list(Decoder::count),
                in.list(from -> new Slip(from.count(), from.text(), from.text(), from.number())));
    }
}

package pay.tessaly.money.checkout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What has gone back to the shopper from each leg. It is a copy of the legs' {@link LegBalance}s, kept in the checkout so
 * that reading one costs no look-up for each leg. No rule depends on it.
 *
 * @param legs empty if nothing has
 */
public record Returns(List<Amounts> legs) implements Encodable {
    static final Returns NONE = new Returns(List.of());

    /**
     * @param refunded by a client's refunds that have succeeded or are pending
     * @param chargedBack less the disputes that were won
     */
    public record Amounts(long refunded, long chargedBack) {
        static final Amounts ZERO = new Amounts(0, 0);

        Amounts plus(Amounts other) {
            return new Amounts(refunded + other.refunded, chargedBack + other.chargedBack);
        }
    }

    static Returns of(Checkout checkout, Refundable refundable) {
        List<Amounts> legs = checkout.order().legs().stream()
                .map(leg -> refundable.find(checkout.key(), leg.seller()))
                .map(balance -> new Amounts(balance.refundedByClient(), balance.disputed()))
                .toList();
        return legs.stream().allMatch(Amounts.ZERO::equals) ? NONE : new Returns(legs);
    }

    public boolean isEmpty() {
        return legs.isEmpty();
    }

    public Amounts leg(int leg) {
        return isEmpty() ? Amounts.ZERO : legs.get(leg);
    }

    public Amounts total() {
        return isEmpty() ? Amounts.ZERO : legs.stream().reduce(Amounts.ZERO, Amounts::plus);
    }

    @Override
    public void write(Encoder out) {
        out.list(legs, (leg, to) -> to.number(leg.refunded).number(leg.chargedBack));
    }

    static Returns read(Decoder in) {
        return new Returns(in.list(leg -> new Amounts(leg.number(), leg.number())));
    }
}

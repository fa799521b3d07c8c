package pay.tessaly.shop;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.client.Checkout;
import pay.tessaly.client.Era;
import pay.tessaly.client.FullRefund;
import pay.tessaly.client.Funds;
import pay.tessaly.client.LegTerms;
import pay.tessaly.client.Order;
import pay.tessaly.client.Payout;
import pay.tessaly.client.Refund;
import pay.tessaly.client.RefundNote;
import pay.tessaly.client.RefundTerms;
import pay.tessaly.client.Tessaly;
import pay.tessaly.client.TessalyException;
import pay.tessaly.client.Wait;

/**
 * A marketplace's payments: one method for each thing that happens to an order. Every id comes from the shop's own records,
 * so after an exception or a status that isn't final, the same call can be made again.
 *
 * @param era the one that was saved with those ids before their first attempt
 */
public record Shop(Tessaly pay, Era era) {
    private static final String CURRENCY = "USD";
    private static final int FEE_PERCENT = 10;
    private static final int TAX_PERCENT = 8;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** The platform delivers, so this leg is its own. */
    public static final String SHIPPING = "shipping";

    private static final long SHIPPING_PRICE = 599;

    /**
     * One seller's goods, in cents before tax.
     *
     * @param coupon what the platform's spring sale pays of them. The seller earns as much as without it
     */
    public record Parcel(String seller, long price, long coupon) {
        public Parcel(String seller, long price) {
            this(seller, price, 0);
        }

        long total() {
            return price + tax();
        }

        private long tax() {
            return price * TAX_PERCENT / 100;
        }

        private Order.Leg leg() {
            Order.Leg leg = new Order.Leg(seller, total(), price * FEE_PERCENT / 100, tax()).withPayableOnRelease();
            return coupon == 0 ? leg : leg.withFunding("spring-sale", coupon);
        }
    }

    /** Holds the whole cart on the card. If the checkout has an action, redirect the shopper to it. */
    public Checkout placeOrder(String order, String shopper, String card, List<Parcel> cart)
            throws TessalyException, InterruptedException {
        List<Order.Leg> legs = Stream.concat(
                        cart.stream().map(Parcel::leg), Stream.of(Order.Leg.ofPlatform(SHIPPING, SHIPPING_PRICE, 0)))
                .toList();
        Order payment = new Order(shopper, CURRENCY, card, legs)
                .withManualCapture()
                .withThreeDSecure(URI.create("https://shop.example/orders/" + order))
                .withMetadata(Map.of("channel", "web"));
        return pay.createCheckout(order, era, payment, Wait.untilAuthorized(PATIENCE));
    }

    /** For the page at the return URL. Confirm the order only if it is authorized. */
    public Checkout shopperReturned(String order) throws TessalyException, InterruptedException {
        return pay.resumeCheckout(order, Wait.untilAuthorized(PATIENCE));
    }

    /**
     * @param tracking names the capture, so that a second parcel is refused and doesn't pass for paid
     * @param sent what the seller really sends, which may be less than was ordered
     */
    public Checkout.Leg shipped(String order, String tracking, Parcel sent)
            throws TessalyException, InterruptedException {
        return pay.captureLeg(
                        order, sent.seller, LegTerms.reducedTo(sent.total()).named(tracking), Wait.untilFinal(PATIENCE))
                .leg(sent.seller);
    }

    public Checkout.Leg chargeShipping(String order) throws TessalyException, InterruptedException {
        return pay.captureLeg(order, SHIPPING, Wait.untilFinal(PATIENCE)).leg(SHIPPING);
    }

    public Checkout.Leg outOfStock(String order, String seller) throws TessalyException, InterruptedException {
        return pay.cancelLeg(order, seller, Wait.untilFinal(PATIENCE)).leg(seller);
    }

    /** Only now can the seller's share be paid out. */
    public Funds delivered(String order, String seller) throws TessalyException, InterruptedException {
        return pay.releaseFunds(order, seller);
    }

    public Refund returned(String order, String ticket, Parcel goods, String why)
            throws TessalyException, InterruptedException {
        return pay.createRefund(
                order, ticket, era, goods.seller, goods.total(), RefundNote.because(why), Wait.untilFinal(PATIENCE));
    }

    /** For what is the platform's fault, so it costs the seller nothing. */
    public Refund apologize(String order, String ticket, String seller, long amount, String why)
            throws TessalyException, InterruptedException {
        return pay.createRefund(
                order,
                ticket,
                era,
                seller,
                RefundTerms.of(amount).withPlatformShare(amount),
                RefundNote.because(why),
                Wait.untilFinal(PATIENCE));
    }

    /** Gives back whatever is left of the seller's leg. */
    public FullRefund returnedAll(String order, String ticket, String seller, String why)
            throws TessalyException, InterruptedException {
        return pay.refundAll(order, ticket, era, seller, RefundNote.because(why), Wait.untilFinal(PATIENCE));
    }

    public long payable(String seller) throws TessalyException, InterruptedException {
        return balance(seller, "payable");
    }

    public long pending(String seller) throws TessalyException, InterruptedException {
        return balance(seller, "pending");
    }

    private long balance(String seller, String account) throws TessalyException, InterruptedException {
        return pay.getBalance("seller:" + seller + ':' + account, CURRENCY)
                .balance()
                .longValueExact();
    }

    /** Save the amount with the id first: the balance falls once the payout is made, and a repeat must ask for the same. */
    public Payout payOut(String seller, String id, long amount) throws TessalyException, InterruptedException {
        return pay.createPayout(seller, id, era, CURRENCY, amount, Wait.untilFinal(PATIENCE));
    }
}

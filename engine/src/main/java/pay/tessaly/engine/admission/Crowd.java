package pay.tessaly.engine.admission;

import java.util.concurrent.atomic.AtomicLong;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.checkout.Order;

/** The shoppers who wait at 3-D Secure on the shards that one node leads. They have no open call, but may all pass at once. */
public final class Crowd {
    /** A shopper counts for this many calls at least, so that the reads of an admitted crowd take a quarter of the rate at most. */
    private static final int MIN_CALLS = 4;

    /** Reads may take twice that, since the rate varies. A larger crowd was admitted before the limit showed. */
    private static final double MAX_READ_SHARE = 0.5;

    final AtomicLong shoppers = new AtomicLong();
    final AtomicLong calls = new AtomicLong();

    /** Those that a pass brings at once. */
    public static int capturesOf(Order order, boolean oneCapture) {
        return CheckoutSteps.capturesUnasked(order, oneCapture);
    }

    /** The same, with those that its client has asked for since. A leg that was canceled counts too. */
    public static int capturesOf(Checkout checkout) {
        Order order = checkout.order();
        if (checkout.steps().hasOneCapture()) {
            return checkout.awaitsCaptureRequest() ? 0 : 1;
        }
        if (!checkout.awaitsCaptureRequest()) {
            return order.captureCount();
        }
        return checkout.perLeg() == null
                ? 0
                : order.legCount() - checkout.waitingLegs().size();
    }

    /** @param captures how many their pass brings, besides the read that finds it */
    public void join(int captures) {
        shoppers.incrementAndGet();
        calls.addAndGet(callsOf(captures));
    }

    public void leave(int captures) {
        shoppers.decrementAndGet();
        calls.addAndGet(-callsOf(captures));
    }

    /** Counts this many more shoppers, or fewer, of whom a new leader knows only that they may be waiting. */
    public void expect(long unmet) {
        calls.addAndGet(unmet * MIN_CALLS);
    }

    public boolean isEmpty() {
        return shoppers.get() == 0;
    }

    static int callsOf(int captures) {
        return Math.max(MIN_CALLS, 1 + captures);
    }

    static boolean canBeRead(double shoppers, double perS) {
        return shoppers <= MAX_READ_SHARE * perS * Challenge.LOOK_EVERY_MS / 1000;
    }
}

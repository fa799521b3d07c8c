package pay.tessaly.api.payments;

import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.KeyLimits;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.journal.Party;

/** Holds a call about a checkout against its key's {@code max_amount}. Only the checkout has the currency, so a key with a limit costs a read. */
final class CheckoutLimit {
    private CheckoutLimit() {}

    static void check(Exchange exchange, ToLongFunction<Checkout> amount, Runnable then) {
        KeyLimits limits = exchange.key().limits();
        if (!limits.hasMaxAmounts()) {
            then.run();
            return;
        }
        String id = exchange.target().segment(3);
        exchange.read(
                exchange.placement().owner(ShardKinds.CHECKOUT, id), new Query.Find(id, Query.Until.NOW, 0), saved -> {
                    Checkout checkout = Checkout.read(id, saved);
                    limits.require(checkout.order().currency(), amount.applyAsLong(checkout));
                    then.run();
                });
    }

    /**
     * What a full refund may come to. Refunds that are under way may yet be declined, so none is taken off.
     *
     * @param seller empty for all legs
     */
    static long mostOf(Checkout checkout, String seller) {
        return IntStream.range(0, checkout.order().legCount())
                .filter(leg -> checkout.isSold(leg) || !checkout.hasEnded(leg))
                .mapToObj(checkout::sold)
                .filter(leg -> seller.isEmpty() || Party.isCalled(leg.seller(), seller))
                .mapToLong(leg -> leg.split().amount())
                .sum();
    }

    /** 0 if the seller has no leg, which the shard refuses. */
    static long legOf(Checkout checkout, String seller) {
        return checkout.order().legs().stream()
                .filter(leg -> Party.isCalled(leg.seller(), seller))
                .mapToLong(leg -> leg.split().amount())
                .sum();
    }
}

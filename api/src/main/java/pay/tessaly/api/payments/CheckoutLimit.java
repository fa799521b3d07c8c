package pay.tessaly.api.payments;

import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.KeyLimits;
import pay.tessaly.api.Problem;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.saga.Verdict;

/**
 * Holds a call against its checkout before any command is sent: its amount against the key's {@code max_amount}, and any name that
 * {@linkplain CardCheck#isSuspect looks like a card number} against those that are saved. Either costs a read.
 */
final class CheckoutLimit {
    private CheckoutLimit() {}

    /** @param party the leg that the call names, or empty */
    static void check(Exchange exchange, String party, ToLongFunction<Checkout> amount, Runnable then) {
        KeyLimits limits = exchange.key().limits();
        String id = exchange.target().segment(3);
        boolean doubtsParty = CardCheck.isSuspect(Party.nameOf(party));
        if (!limits.hasMaxAmounts() && !doubtsParty && !CardCheck.isSuspect(id)) {
            then.run();
            return;
        }
        Query.Until until = RecoveryStage.of(exchange.placement()).hasResumed() ? Query.Until.NOW : Query.Until.KNOWN;
        exchange.read(exchange.placement().owner(ShardKinds.CHECKOUT, id), new Query.Find(id, until, 0), saved -> {
            Checkout checkout = Checkout.read(id, saved);
            if (doubtsParty && legOf(checkout, party) == 0) {
                throw Problem.of(Verdict.SELLER_NOT_IN_CHECKOUT);
            }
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

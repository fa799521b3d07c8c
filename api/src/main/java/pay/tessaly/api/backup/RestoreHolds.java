package pay.tessaly.api.backup;

import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Fanout;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.ledger.LedgerCommand;

/** The holds on sellers whose balances are too high after a restore. One hold stands for all of a seller's losses. */
public final class RestoreHolds {
    private RestoreHolds() {}

    static void place(Exchange exchange, LostPayments lost, Runnable then) {
        Fanout.forEach(
                lost.overstated().entrySet(),
                (each, done) -> exchange.write(
                        exchange.placement().owner(ShardKinds.LEDGER, each.getKey()),
                        new LedgerCommand.OfFinance(new FinanceCommand.PlaceHold(
                                each.getKey(),
                                prefix(exchange) + each.getValue(),
                                "the balance may lack the payment or share in break " + each.getValue()
                                        + ", which a restore lost",
                                exchange.keyName())),
                        _ -> done.run()),
                then);
    }

    /** Goes on unless it is such a hold, and a loss of its seller is still missing from the ledger. */
    public static void requireBooked(Exchange exchange, String seller, String hold, Runnable then) {
        if (!hold.startsWith(prefix(exchange))) {
            then.run();
            return;
        }
        LostPayments.book(exchange, lost -> {
            String open = lost.overstated().get(seller);
            if (open != null) {
                throw new Problem(
                        409,
                        "loss_unbooked",
                        "the balance may still lack the payment or share in break " + open
                                + "; have it sent again, or resolve the break");
            }
            lost.requirePosted();
            then.run();
        });
    }

    private static String prefix(Exchange exchange) {
        return "restore-" + Long.toString(exchange.placement().clusterId(), Character.MAX_RADIX) + '-';
    }
}

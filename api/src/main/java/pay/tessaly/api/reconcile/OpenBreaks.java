package pay.tessaly.api.reconcile;

import java.util.List;
import java.util.function.BiConsumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fanout;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.money.reconcile.Break;

/** Goes through one shard's open breaks for a request, a page at a time. */
public final class OpenBreaks {
    private static final int PAGE = 500;

    private OpenBreaks() {}

    /** @param visitor gets each break, and what to run once it is done with it. Those of a page are visited side by side */
    public static void visit(Exchange exchange, Shard shard, BiConsumer<Break, Runnable> visitor, Runnable done) {
        visitAfter(0, exchange, shard, visitor, done);
    }

    private static void visitAfter(
            int number, Exchange exchange, Shard shard, BiConsumer<Break, Runnable> visitor, Runnable done) {
        exchange.read(shard, new ReconcileQuery.ListBreaks(number, true, PAGE), answer -> {
            List<Break> page = answer.list(Break::read);
            Fanout.forEach(
                    page,
                    visitor,
                    page.size() < PAGE
                            ? done
                            : () -> visitAfter(page.getLast().number(), exchange, shard, visitor, done));
        });
    }
}

package pay.tessaly.api.gateways;

import java.util.function.Consumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.part.Coverage;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.saga.DeadlineIndex;

/** Asks every shard for an open checkout, refund or payout at one gateway, and stops at the first. */
final class OpenWork {
    private final Exchange exchange;
    private final Placement placement;
    private final int place;
    private final Consumer<String> ifFound;
    private boolean isFound;

    private OpenWork(Exchange exchange, int place, Consumer<String> ifFound) {
        this.exchange = exchange;
        placement = exchange.placement();
        this.place = place;
        this.ifFound = ifFound;
    }

    /** @param ifFound gets the saga's key */
    static void find(Exchange exchange, int place, Runnable ifNone, Consumer<String> ifFound) {
        OpenWork search = new OpenWork(exchange, place, ifFound);
        Fanout.forEach(
                ShardKinds.shards(search.placement),
                (shard, done) -> search.ask(shard, DeadlineIndex.NO_PAGE, done),
                ifNone);
    }

    private void ask(Shard shard, long page, Runnable done) {
        Encodable query = Coverage.of(placement, new Query.OpenAt(place, page));
        exchange.read(shard, query, answer -> {
            String saga = answer.text();
            long next = answer.number();
            if (isFound || exchange.isAnswered()) {
                return;
            }
            if (!saga.isEmpty()) {
                isFound = true;
                ifFound.accept(saga);
            } else if (next == DeadlineIndex.NO_PAGE) {
                done.run();
            } else {
                ask(shard, next, done);
            }
        });
    }
}

package pay.tessaly.api;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.engine.part.Coverage;
import pay.tessaly.engine.shard.ShardKinds;

/** The checkout and ledger shards as of one moment, for a request whose answer must cover every id exactly once. */
public record AllShards(Exchange exchange, Placement placement) {
    public AllShards(Exchange exchange) {
        this(exchange, exchange.placement());
    }

    public List<Shard> list() {
        return ShardKinds.shards(placement);
    }

    /** Such a child is empty, and may get older items than any that it was asked for. */
    public boolean isFilling(Shard shard) {
        return placement.splits().isAt(shard.id(), Split.Stage.FILLING);
    }

    /** A shard answers this with 503 if ids have changed hands since that moment. */
    public Encodable checked(Encodable query) {
        return Coverage.of(placement, query);
    }

    /** Like {@link #survey}, for a query whose answer may be long. */
    public void readEach(Encodable query, Consumer<List<Decoder>> then) {
        exchange.readEach(list(), checked(query), then);
    }

    /** Gives the answers in the order of {@link #list}. */
    public void survey(Encodable query, Consumer<List<Decoder>> then) {
        exchange.survey(list(), checked(query), then);
    }
}

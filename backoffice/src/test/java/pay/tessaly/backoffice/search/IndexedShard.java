package pay.tessaly.backoffice.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;

/** A checkout shard with its search index, whose gateway and ledger answer at once. */
public final class IndexedShard {
    private static final int LEGS = 4;

    private final ShardHistory history;
    private final int stretchBytes;
    private final Orchestrator orchestrator;
    private final ArrayDeque<StoredRuns.Piece> proposed = new ArrayDeque<>();
    private StoredRuns stored;
    private Indexer indexer;
    private long nowMs = 1_800_000_000_000L;
    private long entries;
    private long asOf;

    public IndexedShard(ShardHistory history, int stretchBytes) {
        this.history = history;
        this.stretchBytes = stretchBytes;
        orchestrator = ReconciledSagas.ofCheckouts(history).sagas();
        orchestrator.upgrade(FeatureLevel.V0_3);
        stored = new StoredRuns(history);
        indexer = new Indexer(history, stored, stretchBytes, Sideline.INLINE, proposed::add);
    }

    /** Of the authorization if {@code leg} is -1. It has the length of the simulated gateway's. */
    public static String operation(String checkout, int leg) {
        return "op_" + Long.toHexString(HashRange.hash(leg + checkout) | Long.MIN_VALUE);
    }

    public void sell(String id, String shopper) {
        List<Order.Leg> legs = IntStream.range(0, LEGS)
                .mapToObj(leg -> new Order.Leg("s-1000" + leg, new Split(2599, 260, 193)))
                .toList();
        apply(new CheckoutCommand.Submit(
                id, new Order(shopper, "USD", "tok_visa", 900, false, legs), Origin.UNKNOWN, true));
        apply(new CheckoutCommand.Settle(succeeded(Kind.AUTHORIZATION, id, "", -1)));
        apply(new CheckoutCommand.Captured(
                id,
                IntStream.range(0, LEGS)
                        .mapToObj(
                                leg -> succeeded(Kind.CAPTURE, id, legs.get(leg).seller(), leg))
                        .toList()));
        entries += LEGS;
        apply(new CheckoutCommand.Posted(0, entries));
        nowMs++;
    }

    private static Outcome succeeded(Kind kind, String id, String seller, int leg) {
        return new Outcome(new OperationRef(kind, id, seller, 1), Outcome.Result.SUCCEEDED, operation(id, leg));
    }

    private void apply(Encodable command) {
        orchestrator.apply(new Decoder(command.toBytes()), nowMs, Effects.NONE);
    }

    /** Takes one step, and commits what that proposed. Returns whether there was work. */
    boolean step() {
        boolean worked = indexer.step();
        while (!proposed.isEmpty()) {
            stored.add(StoredRuns.Piece.read(new Decoder(proposed.remove().toBytes())));
        }
        return worked;
    }

    public void index() {
        boolean worked;
        do {
            worked = step();
        } while (worked);
    }

    /** The new one has only the replicated state. */
    void changeLeader() {
        Decoder image = new Decoder(stored.toBytes());
        stored = new StoredRuns(history);
        stored.load(image);
        indexer = new Indexer(history, stored, stretchBytes, Sideline.INLINE, proposed::add);
    }

    public int runs() {
        return stored.runs().size();
    }

    public Hits ask(Term term, long before, int limit) {
        Search search = new Search(history, orchestrator, new SearchQuery(term, before, limit, asOf), indexer, stored);
        Hits hits = search.run();
        asOf = search.asOf();
        return Hits.read(new Decoder(hits.toBytes()));
    }

    /** The ids on all pages. */
    public List<String> find(Term term, int limit) {
        List<String> ids = new ArrayList<>();
        for (long next = SearchQuery.FROM_THE_TOP; next != Hits.END; ) {
            Hits page = ask(term, next, limit);
            page.hits().forEach(hit -> ids.add(hit.saga().key()));
            next = page.next();
        }
        return ids;
    }
}

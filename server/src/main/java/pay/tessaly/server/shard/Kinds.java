package pay.tessaly.server.shard;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import pay.tessaly.base.Archive;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.ledger.Balances;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.CheckoutBooks;
import pay.tessaly.money.reconcile.PayoutBooks;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.server.annex.Annex;
import pay.tessaly.server.annex.AnnexedService;
import pay.tessaly.server.gateway.GatewayScheduler;

/** The two kinds of shard. Their names are also the roles that a node can have. */
public final class Kinds {
    public static final String CHECKOUT = "orchestrator";
    public static final String LEDGER = "ledger";
    public static final List<String> ALL = List.of(CHECKOUT, LEDGER);

    /** Ledger shards stay few, so that outbox batches stay full and platform balances cheap to read. */
    private static final int MAX_LEDGER_SHARDS = 48;

    private static final int MAX_CHECKOUT_SHARDS = 2048;

    private Kinds() {}

    /** A count of 0 is chosen to suit the nodes. */
    public static Founding founding(int nodes, int checkoutShards, int ledgerShards) {
        return new Founding(
                nodes,
                List.of(
                        new Founding.Kind(CHECKOUT, checkoutShards, MAX_CHECKOUT_SHARDS),
                        new Founding.Kind(LEDGER, ledgerShards, MAX_LEDGER_SHARDS)));
    }

    /** The kind of shard whose saga makes this operation. */
    public static String of(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.PAYOUT ? LEDGER : CHECKOUT;
    }

    /** Every checkout and ledger shard, in the order of their ids. */
    public static List<Shard> shards(Placement placement) {
        return placement.shards().stream()
                .filter(shard -> ALL.contains(shard.kind()))
                .toList();
    }

    /** @param annexes makes the shard's annexes, given its own records */
    public static Service create(
            Lane lane,
            Shard shard,
            Archive archive,
            GatewayScheduler desk,
            Semaphore verifying,
            Function<Books, List<Annex>> annexes) {
        Site site = new Site(lane, shard, archive, desk, verifying);
        int ledgerShards = lane.view().placement().shards(LEDGER).size();
        if (shard.kind().equals(LEDGER)) {
            Ledger ledger = new Ledger(archive, Balances.IN_MEMORY / ledgerShards);
            return new AnnexedService(
                    new BookService(ledger, leader -> new LedgerTenure(site, leader, ledger)),
                    annexes.apply(new PayoutBooks(ledger)));
        }
        Orchestrator orchestrator = new Orchestrator(archive, ledgerShards);
        BookService service = new BookService(orchestrator, leader -> new CheckoutTenure(site, leader, orchestrator));
        return new AnnexedService(service, annexes.apply(new CheckoutBooks(orchestrator, service::effects)));
    }
}

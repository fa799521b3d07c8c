package pay.tessaly.engine.legacy;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.part.AnyPast;
import pay.tessaly.engine.query.JournalPage;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.statement.Span;

/** Finds a recent sale in the ledger's journal. That can only be read forward, so it reads ever earlier and longer periods. */
public record JournalCaptures(Reactor reactor, int gateways) {
    private static final long FIRST_PERIOD_MS = 60_000;
    private static final int GROWTH = 4;
    private static final int PAGE_ENTRIES = 1000;

    /**
     * It answers once, on the reactor.
     *
     * @param failed is run if the journal can't be read now
     */
    public void find(int place, Consumer<Optional<BookedOperation>> then, Runnable failed) {
        new Search(place, then, failed).read(0, 0);
    }

    private final class Search {
        private final List<Shard> ledgers = reactor.view().placement().shards(ShardKinds.LEDGER);
        private final long nowMs = reactor.loop().wallMs();
        private final int place;
        private final Consumer<Optional<BookedOperation>> then;
        private final Runnable failed;
        private Span period = new Span(nowMs - FIRST_PERIOD_MS, Long.MAX_VALUE);

        Search(int place, Consumer<Optional<BookedOperation>> then, Runnable failed) {
            this.place = place;
            this.then = then;
            this.failed = failed;
        }

        void read(int ledger, long position) {
            var query = AnyPast.of(new Query.JournalBetween(period, position, PAGE_ENTRIES));
            reactor.router().read(ledgers.get(ledger).id(), query, 0, answer -> {
                if (answer instanceof Answer.Ok ok) {
                    take(JournalPage.read(Reply.valueOf(ok.body())), ledger);
                } else {
                    failed.run();
                }
            });
        }

        private void take(JournalPage page, int ledger) {
            Optional<BookedOperation> found = page.rows().reversed().stream()
                    .map(row -> row.posted().entry())
                    .filter(this::isSaleHere)
                    .map(sale -> new BookedOperation(
                            new OperationRef(OperationRef.Kind.CAPTURE, sale.checkout(), sale.seller(), 1),
                            sale.operation()))
                    .findFirst();
            if (found.isPresent()) {
                then.accept(found);
            } else if (page.more()) {
                read(ledger, page.next());
            } else if (ledger + 1 < ledgers.size()) {
                read(ledger + 1, 0);
            } else if (period.from() > 0) {
                period = new Span(Math.max(0, nowMs - GROWTH * (nowMs - period.from())), period.from());
                read(0, 0);
            } else {
                then.accept(found);
            }
        }

        private boolean isSaleHere(Entry entry) {
            return entry.kind() == EntryKind.SALE
                    && !entry.operation().isEmpty()
                    && entry.origin().gateway().place(entry.checkout(), gateways) == place;
        }
    }
}

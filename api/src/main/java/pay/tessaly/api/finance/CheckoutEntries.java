package pay.tessaly.api.finance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Views;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.SaleSearch;
import pay.tessaly.money.statement.Span;

/** Gathers one checkout's entries, its refunds' included, from its sellers' ledger shards. */
final class CheckoutEntries {
    private record Found(int ledgerShard, PlacedEntry placed) {}

    private final Exchange exchange;
    private final Checkout checkout;
    private final List<Found> found = new ArrayList<>();
    private int searches;

    private CheckoutEntries(Exchange exchange, Checkout checkout) {
        this.exchange = exchange;
        this.checkout = checkout;
    }

    static void serve(Exchange exchange) {
        String id = exchange.id(3, "id");
        exchange.read(
                exchange.placement().owner(ShardKinds.CHECKOUT, id),
                new Query.Find(id, Query.Until.NOW, 0),
                answer -> new CheckoutEntries(exchange, Checkout.read(id, answer)).start());
    }

    private void start() {
        List<String> sellers =
                checkout.order().legs().stream().map(leg -> leg.seller()).toList();
        sellers.stream().map(seller -> Ledgers.of(exchange, seller)).distinct().forEach(shard -> {
            searches++;
            findOthers(shard, Trail.NONE);
        });
        // Only then is each sale known to exist. The search for one that doesn't would read all of a seller's entries.
        for (int leg = 0; leg < sellers.size(); leg++) {
            if (checkout.isSold(leg) && checkout.hasEnded(leg)) {
                searches++;
                PerLeg legs = checkout.perLeg();
                findSale(sellers.get(leg), legs == null ? checkout.changedAtMs() : legs.endedAtMs(leg), Span.UNSET);
            }
        }
    }

    private void findOthers(Shard shard, long from) {
        Ledgers.ask(exchange, shard, new LedgerQuery.BesideSales(checkout.key(), from, Ledgers.MAX_LIMIT), page -> {
            add(shard, page.list(PlacedEntry::read));
            long next = page.number();
            if (next == Trail.NONE) {
                endSearch();
            } else {
                findOthers(shard, next);
            }
        });
    }

    private void findSale(String seller, long nearMs, Span searched) {
        Shard shard = Ledgers.of(exchange, seller);
        String currency = checkout.order().currency();
        var query = new LedgerQuery.Sale(checkout.key(), seller, currency, nearMs, searched);
        Ledgers.ask(exchange, shard, query, answer -> {
            SaleSearch search = SaleSearch.read(answer);
            add(shard, search.found());
            if (search.isOver()) {
                endSearch();
            } else {
                findSale(seller, nearMs, search.searched());
            }
        });
    }

    private void add(Shard shard, List<PlacedEntry> entries) {
        entries.forEach(placed -> found.add(new Found(shard.index(), placed)));
    }

    private void endSearch() {
        searches--;
        if (searches > 0) {
            return;
        }
        found.sort(Comparator.<Found>comparingLong(each -> each.placed.posted().postedAtMs())
                .thenComparingInt(Found::ledgerShard)
                .thenComparingLong(each -> each.placed.position()));
        exchange.json(
                200,
                json -> Json.objects(
                        json.writeStringProperty("checkout", checkout.key())
                                .writeBooleanProperty("final", checkout.isFinal()),
                        "entries",
                        found,
                        each -> Views.entry(each.ledgerShard, each.placed.position(), each.placed.posted(), json)));
    }
}

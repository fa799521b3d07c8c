package pay.tessaly.api.finance;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Views;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.SaleSearch;
import pay.tessaly.money.statement.Span;

/** Gathers one checkout's entries, its refunds' included, from its sellers' ledger shards. */
final class CheckoutEntries {
    /** Where an entry comes in the list. */
    private record Rank(long postedAtMs, int ledgerShard, long position) {
        static final Comparator<Rank> ORDER = Comparator.comparingLong(Rank::postedAtMs)
                .thenComparingInt(Rank::ledgerShard)
                .thenComparingLong(Rank::position);

        static Rank after(Exchange exchange) {
            long[] parts = Cursor.ofPage(exchange, 3).positions();
            return new Rank(parts[0], (int) parts[1], parts[2]);
        }

        Cursor cursor() {
            return new Cursor(0, new long[] {postedAtMs, ledgerShard, position});
        }
    }

    private final Exchange exchange;
    private final Checkout checkout;
    private final Rank after;
    private final int limit;
    private final NavigableMap<Rank, PlacedEntry> found = new TreeMap<>(Rank.ORDER);
    private boolean more;
    private int searches;

    private CheckoutEntries(Exchange exchange, Checkout checkout, Rank after, int limit) {
        this.after = after;
        this.limit = limit;
        this.exchange = exchange;
        this.checkout = checkout;
    }

    static void serve(Exchange exchange) {
        String id = exchange.id(3, "id");
        Rank after = Rank.after(exchange);
        // Clients of release 0.2 don't page, and would take the first page for all.
        int limit = exchange.target().whole("limit", 1, Ledgers.MAX_LIMIT, Integer.MAX_VALUE);
        exchange.read(
                exchange.placement().owner(ShardKinds.CHECKOUT, id),
                new Query.Find(id, Query.Until.NOW, 0),
                answer -> new CheckoutEntries(exchange, Checkout.read(id, answer), after, limit).start());
    }

    private void start() {
        List<String> sellers =
                checkout.order().legs().stream().map(leg -> leg.seller()).toList();
        sellers.stream().map(this::ledgerOf).distinct().forEach(shard -> {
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

    private Shard ledgerOf(String party) {
        return Ledgers.of(exchange, Entry.homeOf(party, checkout.key()));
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
        Shard shard = ledgerOf(seller);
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
        for (PlacedEntry placed : entries) {
            Rank rank = new Rank(placed.posted().postedAtMs(), shard.index(), placed.position());
            if (Rank.ORDER.compare(rank, after) > 0) {
                found.put(rank, placed);
            }
            if (found.size() > limit) {
                found.pollLastEntry();
                more = true;
            }
        }
    }

    private void endSearch() {
        searches--;
        if (searches > 0) {
            return;
        }
        Cursor next = (found.isEmpty() ? after : found.lastKey()).cursor();
        exchange.json(
                200,
                json -> Json.objects(
                        json.writeStringProperty("checkout", checkout.key())
                                .writeBooleanProperty("final", checkout.isFinal())
                                .writeStringProperty("next", next.text(exchange.placement()))
                                .writeBooleanProperty("more", more),
                        "entries",
                        List.copyOf(found.entrySet()),
                        each -> Views.entry(
                                each.getKey().ledgerShard,
                                each.getKey().position,
                                each.getValue().posted(),
                                GatewayRoster.of(exchange.placement()),
                                json)));
    }
}

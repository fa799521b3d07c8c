package pay.tessaly.api.finance;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Fanout;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.OwedSale;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.ledger.LedgerMark;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.SaleSearch;
import pay.tessaly.money.statement.Span;

/**
 * Gathers one checkout's entries, its refunds' included, from its sellers' ledger shards. It takes several reads of each
 * shard, so it first marks how far each has got, and lists exactly the entries below the marks. Otherwise it could show an
 * entry without an earlier one, which {@code next} would then skip.
 */
final class CheckoutEntries {
    private final Exchange exchange;

    /** As it was before the marks were taken, so if it is final, all its sales are below them. */
    private final Checkout checkout;

    private final List<Shard> shards;
    private final EntryPage page;

    /** By the shard's index. Below V0_7 there are none. */
    private final Map<Integer, LedgerMark> marks = new HashMap<>();

    private CheckoutEntries(Exchange exchange, Checkout checkout, Cursor after, int limit) {
        this.exchange = exchange;
        this.checkout = checkout;
        shards = checkout.order().legs().stream()
                .map(leg -> ledgerOf(leg.seller()))
                .distinct()
                .toList();
        page = new EntryPage(exchange, after, limit, shards);
    }

    static void serve(Exchange exchange) {
        String id = exchange.id(3, "id");
        Cursor after = Cursor.ofPage(exchange, 3);
        // Clients of release 0.2 don't page, and would take the first page for all.
        int limit = exchange.target().whole("limit", 1, Ledgers.MAX_LIMIT, Integer.MAX_VALUE);
        exchange.read(
                exchange.placement().owner(ShardKinds.CHECKOUT, id),
                new Query.Find(id, Query.Until.NOW, 0),
                answer -> new CheckoutEntries(exchange, Checkout.read(id, answer), after, limit).start());
    }

    private void start() {
        if (exchange.placement().featureLevel().atLeast(FeatureLevel.V0_7)) {
            Fanout.forEach(shards, this::mark, this::askWhatIsPosted);
        } else if (OwedSale.mayExistFor(checkout)) {
            throw Problem.unavailable("a sale of this checkout is being posted");
        } else {
            gather(checkout, Set.of());
        }
    }

    private void mark(Shard shard, Runnable done) {
        Ledgers.ask(exchange, shard, new LedgerQuery.Mark(), answer -> {
            marks.put(shard.index(), LedgerMark.read(answer));
            done.run();
        });
    }

    /** The ledger has a sale before its checkout hears so. The search for one that it lacks would read all of a seller's entries. */
    private void askWhatIsPosted() {
        if (checkout.isFinal()) {
            gather(checkout, Set.of());
            return;
        }
        String id = checkout.key();
        exchange.read(exchange.placement().owner(ShardKinds.CHECKOUT, id), new Query.OwedSales(id), answer -> {
            Set<String> unposted = answer.list(OwedSale::read).stream()
                    .filter(sale -> !requireNonNull(
                                    marks.get(ledgerOf(sale.seller()).index()))
                            .hasPosted(sale.stream(), sale.number()))
                    .map(OwedSale::seller)
                    .collect(Collectors.toSet());
            gather(Checkout.read(id, answer), unposted);
        });
    }

    private void gather(Checkout current, Set<String> unposted) {
        List<Integer> posted = IntStream.range(0, current.order().legCount())
                .filter(leg -> current.isSold(leg) && !unposted.contains(sellerOf(leg)))
                .boxed()
                .toList();
        List<Consumer<Runnable>> searches = new ArrayList<>();
        shards.forEach(shard -> searches.add(done -> findOthers(shard, Trail.NONE, done)));
        posted.forEach(leg -> searches.add(done -> findSale(sellerOf(leg), soldAtMs(current, leg), Span.UNSET, done)));
        Fanout.forEach(
                searches,
                Consumer::accept,
                () -> exchange.json(
                        200,
                        json -> page.write(json.writeStringProperty("checkout", checkout.key())
                                .writeBooleanProperty("final", checkout.isFinal()))));
    }

    /** Only where the search starts. */
    private static long soldAtMs(Checkout current, int leg) {
        PerLeg legs = current.perLeg();
        return legs != null && current.hasEnded(leg) ? legs.endedAtMs(leg) : current.changedAtMs();
    }

    private String sellerOf(int leg) {
        return checkout.order().legs().get(leg).seller();
    }

    private Shard ledgerOf(String party) {
        return Ledgers.of(exchange, Entry.homeOf(party, checkout.key()));
    }

    private void findOthers(Shard shard, long from, Runnable done) {
        Ledgers.ask(exchange, shard, new LedgerQuery.BesideSales(checkout.key(), from, Ledgers.MAX_LIMIT), answer -> {
            add(shard, answer.list(PlacedEntry::read));
            long next = answer.number();
            if (next == Trail.NONE) {
                done.run();
            } else {
                findOthers(shard, next, done);
            }
        });
    }

    private void findSale(String seller, long nearMs, Span searched, Runnable done) {
        Shard shard = ledgerOf(seller);
        String currency = checkout.order().currency();
        var query = new LedgerQuery.Sale(checkout.key(), seller, currency, nearMs, searched);
        Ledgers.ask(exchange, shard, query, answer -> {
            SaleSearch search = SaleSearch.read(answer);
            add(shard, search.found());
            if (search.isOver()) {
                done.run();
            } else {
                findSale(seller, nearMs, search.searched(), done);
            }
        });
    }

    private void add(Shard shard, List<PlacedEntry> entries) {
        LedgerMark mark = marks.get(shard.index());
        entries.stream()
                .filter(placed -> mark == null || placed.position() < mark.end())
                .forEach(placed -> page.offer(shard, placed));
    }
}

package pay.tessaly.api.finance;

import java.util.List;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FeedPager;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Target;
import pay.tessaly.api.Times;
import pay.tessaly.api.Views;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.JournalPage;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.statement.Span;

/** One page of the journal, or of a period of it. */
public final class JournalExport {
    private static final int MAX_LIMIT = 10_000;
    private static final int DEFAULT_LIMIT = 100;

    private record Found(int ledgerShard, JournalPage.Row row) {}

    private record Entries(Span timesMs) implements FeedPager.Feed<Found> {
        @Override
        public Encodable query(long position, int limit) {
            return timesMs.equals(JournalPage.ALL_TIMES)
                    ? new Query.JournalFrom(position, limit)
                    : new Query.JournalBetween(timesMs, position, limit);
        }

        @Override
        public FeedPager.Run<Found> read(Shard shard, Decoder answer) {
            JournalPage page = JournalPage.read(answer);
            return new FeedPager.Run<>(
                    page.rows().stream()
                            .map(row -> new Found(shard.index(), row))
                            .toList(),
                    page.next(),
                    page.more());
        }
    }

    private JournalExport() {}

    public static Route route() {
        return new Route("GET", "/v1/journal", Route.Access.READ, JournalExport::serve).alsoFor(Scope.EXPORT);
    }

    private static void serve(Exchange exchange) {
        Target target = exchange.target();
        int parts = target.whole("parts", 1, MAX_LIMIT, 1);
        int part = target.whole("part", 0, parts - 1, 0);
        boolean csv = Ledgers.isSecond(target, "format", "json", "csv");
        boolean major = Csv.wantsMajorUnits(target, csv);
        int limit = target.whole("limit", 1, csv ? Ledgers.MAX_LIMIT : MAX_LIMIT, DEFAULT_LIMIT);
        List<Shard> shards = exchange.placement().shards(ShardKinds.LEDGER);
        Span timesMs = Times.period(target);
        var pager = new FeedPager<>(exchange, new Entries(timesMs), shards, index -> index % parts == part, limit);
        PeriodClose.await(
                exchange,
                shards.stream().filter(shard -> shard.index() % parts == part).toList(),
                timesMs.to(),
                closed -> pager.read(page -> {
                    String next = page.next().text(exchange.placement());
                    String after = target.parameter("after");
                    Placement placement = exchange.placement();
                    GatewayRoster roster = GatewayRoster.of(placement);
                    exchange.respondInBulk(() -> csv
                            ? asCsv(page, after == null || after.isEmpty(), major, next, placement)
                            : asJson(page, closed, next, roster));
                }));
    }

    /** The pages, one after another, make one file: only the first has the column names. */
    private static Response asCsv(
            FeedPager.Page<Found> page, boolean isFirst, boolean majorUnits, String next, Placement placement) {
        GatewayRoster roster = GatewayRoster.of(placement);
        StringBuilder rows = new StringBuilder(isFirst ? JournalCsv.columns(placement) : "");
        page.items()
                .forEach(each -> JournalCsv.append(
                        each.ledgerShard, each.row.position(), each.row.posted(), majorUnits, roster, placement, rows));
        return Csv.page(rows, page.more() ? next : "");
    }

    private static Response asJson(FeedPager.Page<Found> page, boolean closed, String next, GatewayRoster roster) {
        return new Response(200, Headers.JSON, Json.object(json -> {
            if (closed) {
                json.writeBooleanProperty("closed", true);
            }
            Json.objects(
                    json,
                    "entries",
                    page.items(),
                    each -> Views.entry(each.ledgerShard, each.row.position(), each.row.posted(), roster, json));
            json.writeStringProperty("next", next).writeBooleanProperty("more", page.more());
        }));
    }
}

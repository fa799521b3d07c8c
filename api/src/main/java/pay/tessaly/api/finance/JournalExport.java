package pay.tessaly.api.finance;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FeedPager;
import pay.tessaly.api.Route;
import pay.tessaly.api.Target;
import pay.tessaly.api.Views;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.JournalPage;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.statement.Span;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;

/** One page of the journal, or of a period of it. */
public final class JournalExport {
    private static final int MAX_LIMIT = 10_000;
    private static final int DEFAULT_LIMIT = 100;

    /** The largest page takes about 15 ms to write, so it leaves the reactor to payments after each so many entries. */
    private static final int ENTRIES_PER_TURN = 250;

    /**
     * On one node. Further pages are written in one go, since the server's limit on unsent answers doesn't see a
     * half-written one, and a burst of them would all end together and exceed it.
     */
    private static final int MAX_PAUSED_PAGES = 16;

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

    private final Exchange exchange;
    private final Semaphore pauses;
    private final FeedPager.Page<Found> page;
    private final Iterator<Found> unwritten;
    private final ByteArrayBuilder body = new ByteArrayBuilder();

    private JournalExport(Exchange exchange, Semaphore pauses, FeedPager.Page<Found> page) {
        this.pauses = pauses;
        this.exchange = exchange;
        this.page = page;
        unwritten = page.items().iterator();
    }

    /** Each node needs its own. */
    public static Route route() {
        Semaphore pauses = new Semaphore(MAX_PAUSED_PAGES);
        return new Route("GET", "/v1/journal", Route.Access.READ, exchange -> serve(exchange, pauses));
    }

    private static void serve(Exchange exchange, Semaphore pauses) {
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
                    if (csv) {
                        showCsv(exchange, page, major);
                    } else {
                        new JournalExport(exchange, pauses, page).show(closed);
                    }
                }));
    }

    /** The pages, one after another, make one file: only the first has the column names. */
    private static void showCsv(Exchange exchange, FeedPager.Page<Found> page, boolean majorUnits) {
        String after = exchange.target().parameter("after");
        StringBuilder rows = new StringBuilder(after == null || after.isEmpty() ? JournalCsv.COLUMNS : "");
        page.items()
                .forEach(each ->
                        JournalCsv.append(each.ledgerShard, each.row.position(), each.row.posted(), majorUnits, rows));
        exchange.respond(Csv.page(rows, page.more() ? page.next().text(exchange.placement()) : ""));
    }

    private void show(boolean closed) {
        JsonGenerator json = Json.MAPPER.createGenerator(body).writeStartObject();
        if (closed) {
            json.writeBooleanProperty("closed", true);
        }
        writeSome(json.writeArrayPropertyStart("entries"));
    }

    private void writeSome(JsonGenerator json) {
        for (int written = 1; unwritten.hasNext(); written++) {
            Found each = unwritten.next();
            Views.entry(each.ledgerShard, each.row.position(), each.row.posted(), json.writeStartObject());
            json.writeEndObject();
            if (written == ENTRIES_PER_TURN && pauses.tryAcquire()) {
                // A timer, since a plain task would run before the reactor looks at its sockets again.
                exchange.reactor().loop().schedule(0, () -> {
                    pauses.release();
                    exchange.run(() -> writeSome(json));
                });
                return;
            }
        }
        json.writeEndArray().writeStringProperty("next", page.next().text(exchange.placement()));
        json.writeBooleanProperty("more", page.more()).writeEndObject().close();
        exchange.respond(new Response(200, Headers.JSON, body.toByteArray()));
    }
}

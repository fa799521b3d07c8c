package pay.tessaly.api.finance;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Route;
import pay.tessaly.api.Target;
import pay.tessaly.api.Views;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.JournalPage;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;

/** One page of the whole journal. It takes from the ledger shards in turn, so that a busy one can't starve the rest. */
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

    private final Exchange exchange;
    private final Semaphore pauses;
    private final int limit;
    private final long[] positions;
    private final ArrayDeque<Shard> unread = new ArrayDeque<>();
    private final ArrayDeque<Found> found = new ArrayDeque<>();
    private final ByteArrayBuilder body = new ByteArrayBuilder();
    private int turn;

    private JournalExport(Exchange exchange, Semaphore pauses) {
        this.pauses = pauses;
        this.exchange = exchange;
        Target target = exchange.target();
        List<Shard> shards = exchange.placement().shards(ShardKinds.LEDGER);
        Cursor cursor = Cursor.ofFeed(exchange, shards);
        int parts = target.whole("parts", 1, MAX_LIMIT, 1);
        int part = target.whole("part", 0, parts - 1, 0);
        limit = target.whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        positions = cursor.positions();
        turn = cursor.turn();
        IntStream.range(turn, turn + shards.size())
                .mapToObj(each -> shards.get(each % shards.size()))
                .filter(shard -> shard.index() % parts == part)
                .forEach(unread::add);
    }

    /** Each node needs its own. */
    public static Route route() {
        Semaphore pauses = new Semaphore(MAX_PAUSED_PAGES);
        return new Route(
                "GET", "/v1/journal", Route.Access.READ, exchange -> new JournalExport(exchange, pauses).readNext());
    }

    private void readNext() {
        Shard shard = unread.poll();
        if (shard == null) {
            show(false);
            return;
        }
        exchange.read(shard, new Query.JournalFrom(positions[shard.index()], limit - found.size()), answer -> {
            JournalPage page = JournalPage.read(answer);
            page.rows().forEach(row -> found.add(new Found(shard.index(), row)));
            positions[shard.index()] = page.next();
            turn = (shard.index() + 1) % positions.length;
            if (page.more()) {
                show(true);
            } else {
                readNext();
            }
        });
    }

    private void show(boolean more) {
        writeSome(Json.MAPPER.createGenerator(body).writeStartObject().writeArrayPropertyStart("entries"), more);
    }

    private void writeSome(JsonGenerator json, boolean more) {
        for (int written = 1; !found.isEmpty(); written++) {
            Found each = found.remove();
            Views.entry(each.ledgerShard, each.row.position(), each.row.posted(), json.writeStartObject());
            json.writeEndObject();
            if (written == ENTRIES_PER_TURN && pauses.tryAcquire()) {
                // A timer, since a plain task would run before the reactor looks at its sockets again.
                exchange.reactor().loop().schedule(0, () -> {
                    pauses.release();
                    exchange.run(() -> writeSome(json, more));
                });
                return;
            }
        }
        json.writeEndArray().writeStringProperty("next", new Cursor(turn, positions).text(exchange.placement()));
        json.writeBooleanProperty("more", more).writeEndObject().close();
        exchange.respond(new Response(200, Headers.JSON, body.toByteArray()));
    }
}

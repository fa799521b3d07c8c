package pay.tessaly.server.api;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.server.json.Json;
import pay.tessaly.server.shard.JournalPage;
import pay.tessaly.server.shard.Kinds;
import pay.tessaly.server.shard.Query;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;

/** One page of the whole journal. It takes from the ledger shards in turn, so that a busy one can't starve the rest. */
public final class JournalExport {
    public static final Route ROUTE =
            new Route("GET", "/v1/journal", Route.Access.READ, exchange -> new JournalExport(exchange).readNext());

    private static final int MAX_LIMIT = 10_000;
    private static final int DEFAULT_LIMIT = 100;

    /** A page is read and written in steps of this many entries, so that payments on the same lanes get their turns. */
    private static final int STEP_ENTRIES = 500;

    private final Exchange exchange;
    private final long[] positions;
    private final ArrayDeque<Shard> unread = new ArrayDeque<>();
    private final ByteArrayBuilder body = new ByteArrayBuilder();
    private final JsonGenerator json;
    private int room;
    private int turn;

    private JournalExport(Exchange exchange) {
        this.exchange = exchange;
        Target target = exchange.target();
        List<Shard> shards = exchange.placement().shards(Kinds.LEDGER);
        Cursor cursor = Cursor.parse(target.parameter("after"), shards.size());
        int parts = target.whole("parts", 1, MAX_LIMIT, 1);
        int part = target.whole("part", 0, parts - 1, 0);
        room = target.whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        positions = cursor.positions();
        turn = cursor.turn();
        IntStream.range(turn, turn + shards.size())
                .mapToObj(each -> shards.get(each % shards.size()))
                .filter(shard -> shard.index() % parts == part)
                .forEach(unread::add);
        json = Json.MAPPER.createGenerator(body).writeStartObject().writeArrayPropertyStart("entries");
    }

    private void readNext() {
        Shard shard = unread.peek();
        if (shard == null) {
            show(false);
            return;
        }
        exchange.read(shard, new Query.JournalFrom(positions[shard.index()], Math.min(room, STEP_ENTRIES)), answer -> {
            JournalPage page = JournalPage.read(answer);
            room -= page.rows().size();
            positions[shard.index()] = page.next();
            turn = (shard.index() + 1) % positions.length;
            if (!page.more()) {
                unread.remove();
            }
            boolean last = page.more() ? room == 0 : unread.isEmpty();
            if (!last) {
                readNext();
            }
            // In a later task, so that the next read is on its way meanwhile.
            exchange.resume(() -> {
            for (JournalPage.Row row : page.rows()) {
                Views.entry(shard.index(), row.position(), row.posted(), json.writeStartObject());
                json.writeEndObject();
            }
                if (last) {
                    show(page.more());
                }
            });
        });
    }

    private void show(boolean more) {
        json.writeEndArray().writeStringProperty("next", new Cursor(turn, positions).text());
        json.writeBooleanProperty("more", more).writeEndObject().close();
        exchange.respond(new Response(200, Headers.JSON, body.toByteArray()));
    }
}

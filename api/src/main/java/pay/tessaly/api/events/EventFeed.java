package pay.tessaly.api.events;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Route;
import pay.tessaly.backoffice.events.Event;
import pay.tessaly.backoffice.events.EventPage;
import pay.tessaly.backoffice.events.EventQuery;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.ShardKinds;

/** One page of events. It takes from the shards in turn, so that a busy one can't starve the rest. */
public final class EventFeed {
    public static final Route ROUTE = new Route("GET", "/v1/events", Route.Access.READ, EventFeed::handle);

    private static final int MAX_LIMIT = 1000;
    private static final int DEFAULT_LIMIT = 100;

    private final Exchange exchange;
    private final List<Shard> shards;
    private final int limit;
    private final long[] positions;
    private final List<Event> found = new ArrayList<>();
    private int turn;
    private boolean more;

    private EventFeed(Exchange exchange, Cursor cursor) {
        this.exchange = exchange;
        shards = ShardKinds.shards(exchange.placement());
        limit = exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        positions = cursor.positions();
        turn = cursor.turn();
    }

    private static void handle(Exchange exchange) {
        String after = exchange.target().parameter("after");
        if ("now".equals(after)) {
            readEnds(
                    exchange,
                    ends -> new EventFeed(
                                    exchange,
                                    new Cursor(
                                            0,
                                            ends.stream()
                                                    .mapToLong(Long::longValue)
                                                    .toArray()))
                            .show());
        } else {
            List<Shard> shards = ShardKinds.shards(exchange.placement());
            new EventFeed(exchange, Cursor.ofFeed(exchange, shards)).readNext(shards.size());
        }
    }

    static void readEnds(Exchange exchange, Consumer<List<Long>> then) {
        exchange.readEach(
                ShardKinds.shards(exchange.placement()),
                new EventQuery.End(),
                answers -> then.accept(answers.stream().map(Decoder::number).toList()));
    }

    private void readNext(int shardsLeft) {
        if (shardsLeft == 0 || found.size() == limit) {
            more |= shardsLeft > 0;
            show();
            return;
        }
        exchange.read(shards.get(turn), new EventQuery.From(positions[turn], limit - found.size()), answer -> {
            EventPage page = EventPage.read(answer);
            found.addAll(page.events());
            more |= page.more();
            positions[turn] = page.next();
            turn = (turn + 1) % positions.length;
            readNext(shardsLeft - 1);
        });
    }

    private void show() {
        exchange.json(200, json -> {
            Json.objects(json, "events", found, event -> EventViews.of(event).write(json));
            json.writeStringProperty("next", new Cursor(turn, positions).text(exchange.placement()))
                    .writeBooleanProperty("more", more);
        });
    }
}

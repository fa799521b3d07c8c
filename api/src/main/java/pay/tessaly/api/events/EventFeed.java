package pay.tessaly.api.events;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FeedPager;
import pay.tessaly.api.Route;
import pay.tessaly.backoffice.events.Event;
import pay.tessaly.backoffice.events.EventPage;
import pay.tessaly.backoffice.events.EventQuery;
import pay.tessaly.backoffice.events.EventsEnd;
import pay.tessaly.backoffice.events.Kin;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** One page of events. */
public final class EventFeed implements FeedPager.Feed<Event> {
    public static final Route ROUTE = new Route("GET", "/v1/events", Route.Access.READ, EventFeed::handle);

    private static final int MAX_LIMIT = 1000;
    private static final int DEFAULT_LIMIT = 100;

    private final int knownShards;

    EventFeed(int knownShards) {
        this.knownShards = knownShards;
    }

    private static void handle(Exchange exchange) {
        int limit = exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        if ("now".equals(exchange.target().parameter("after"))) {
            readEnds(exchange, ends -> {
                Cursor now =
                        new Cursor(0, ends.stream().mapToLong(Long::longValue).toArray());
                show(exchange, new FeedPager.Page<>(List.of(), now, false));
            });
        } else {
            new FeedPager<>(
                            exchange,
                            new EventFeed(exchange.placement().workingShards().size()),
                            ShardKinds.shards(exchange.placement()),
                            _ -> true,
                            limit)
                    .read(page -> show(exchange, page));
        }
    }

    static void readEnds(Exchange exchange, Consumer<List<Long>> then) {
        exchange.survey(
                ShardKinds.shards(exchange.placement()),
                new EventQuery.End(),
                answers -> then.accept(answers.stream()
                        .map(answer -> EventsEnd.read(answer).position())
                        .toList()));
    }

    @Override
    public Encodable query(long position, int limit) {
        return new EventQuery.From(position, limit);
    }

    @Override
    public FeedPager.Run<Event> read(Shard shard, Decoder answer) {
        EventPage page = EventPage.read(answer);
        Kin kin = Kin.read(answer);
        return new FeedPager.Run<>(page.events(), page.next(), page.more() || hasUnknownChild(kin), kin.parentsEnd());
    }

    @Override
    public int rowsPerItem() {
        return Route.ROWS_PER_LISTED;
    }

    @Override
    public Encodable endQuery() {
        return new EventQuery.End();
    }

    @Override
    public boolean endsAt(long position, Decoder answer) {
        EventsEnd end = EventsEnd.read(answer);
        Kin kin = end.kin();
        return end.position() == position && kin != null && !hasUnknownChild(kin);
    }

    @Override
    public void mustWait(Exchange exchange, List<Event> items, ToLongFunction<Shard> reached, Consumer<Boolean> then) {
        new ReleaseOrder(exchange, this, reached).mustWait(items, then);
    }

    /** A child that this node has yet to learn of may have events too. */
    private boolean hasUnknownChild(Kin kin) {
        return kin.lastChild() >= knownShards;
    }

    private static void show(Exchange exchange, FeedPager.Page<Event> page) {
        Placement placement = exchange.placement();
        exchange.respondInBulk(() -> new Response(200, Headers.JSON, Json.object(json -> {
            Json.objects(
                    json,
                    "events",
                    ReleaseOrder.beforeLaterRefunds(page.items()),
                    event -> event.view(
                                    each -> EventViews.of(each, GatewayRoster.of(exchange.placement())),
                                    placement.settings())
                            .write(json));
            json.writeStringProperty("next", page.next().text(placement)).writeBooleanProperty("more", page.more());
        })));
    }
}

package pay.tessaly.api.events;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FeedPager;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.backoffice.events.Event;
import pay.tessaly.backoffice.events.EventPage;
import pay.tessaly.backoffice.events.EventQuery;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.backoffice.events.EventsEnd;
import pay.tessaly.backoffice.events.Kin;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** One page of events. */
public final class EventFeed implements FeedPager.Feed<Event> {
    public static final Route ROUTE =
            new Route("GET", "/v1/events", Route.Access.READ, EventFeed::handle).alsoFor(Scope.EXPORT);

    private static final int MAX_LIMIT = 1000;
    private static final int MAX_PARTS = 1000;
    private static final int DEFAULT_LIMIT = 100;

    private final int knownShards;
    private final List<String> types;
    private final boolean isWhole;

    EventFeed(int knownShards, List<String> types, boolean isWhole) {
        this.types = types;
        this.isWhole = isWhole;
        this.knownShards = knownShards;
    }

    private static void handle(Exchange exchange) {
        int limit = exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        int parts = exchange.target().whole("parts", 1, MAX_PARTS, 1);
        int part = exchange.target().whole("part", 0, parts - 1, 0);
        String named = exchange.target().parameter("types");
        List<String> types = named == null || named.isEmpty()
                ? unfiltered(exchange.placement())
                : requireKnown(exchange, List.of(named.split(",", -1)));
        if ("now".equals(exchange.target().parameter("after"))) {
            readEnds(exchange, ends -> {
                Cursor now =
                        new Cursor(0, ends.stream().mapToLong(Long::longValue).toArray());
                show(exchange, new FeedPager.Page<>(List.of(), now, false));
            });
        } else {
            Placement placement = exchange.placement();
            List<Shard> shards = ShardKinds.shards(placement);
            new FeedPager<>(
                            exchange,
                            new EventFeed(placement.workingShards().size(), types, parts == 1),
                            shards,
                            index -> founderOf(shards.get(index).id(), placement) % parts == part,
                            limit)
                    .read(page -> show(exchange, page));
        }
    }

    /** A child is read with its parent, which has the earlier events of its checkouts. */
    private static int founderOf(int shard, Placement placement) {
        var split = placement.splits().thatMade(shard);
        return split == null ? shard : founderOf(split.parent(), placement);
    }

    /**
     * A shard may have reached a level that this node hasn't heard of, so the node's level must filter nothing out. An event that its build
     * can't show fails the page, and moves no cursor. A shard before V0_8 needs the types named, and has none that this build lacks.
     */
    private static List<String> unfiltered(Placement placement) {
        return placement.featureLevel().atLeast(FeatureLevel.V0_8) ? List.of() : EventTypes.ALL;
    }

    static List<String> requireKnown(Exchange exchange, List<String> types) {
        if (!EventTypes.ALL.containsAll(types)) {
            throw Problem.invalid("types", "must be among " + String.join(", ", EventTypes.ALL));
        }
        if (!EventTypes.BEFORE_0_7.containsAll(types)) {
            exchange.requireLevel(FeatureLevel.V0_7);
        }
        return types;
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
        return new EventQuery.From(position, limit, types);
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
        if (isWhole) {
            new ReleaseOrder(exchange, this, reached).mustWait(items, then);
        } else {
            then.accept(false);
        }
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
                                    each -> EventViews.forScope(
                                            exchange.key().scope(), each, placement, exchange.seal()),
                                    placement.settings())
                            .write(json));
            json.writeStringProperty("next", page.next().text(placement)).writeBooleanProperty("more", page.more());
        })));
    }
}

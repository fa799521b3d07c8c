package pay.tessaly.api.console;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.gather.Topic;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.query.WaitRank;
import pay.tessaly.money.saga.Reply;

/** The first few sagas of the whole cluster, in some order. Each node asks the shards that it leads. */
final class ShardList<T extends Encodable> implements Topic<ShardList.Found<T>> {
    /**
     * @param name of the scatter-gather's topic, and of the answer's array
     * @param kinds the shards that have these items
     * @param rank an item's place among the stuck, which is the cursor of the next page
     */
    record Items<T>(
            String name,
            List<String> kinds,
            Function<Decoder, T> reader,
            Function<T, Object> identity,
            Function<T, WaitRank> rank,
            Function<InspectionQuery, Comparator<T>> order) {}

    /** Counts are kept by shard, because two nodes may both ask one while its leader changes. */
    record Found<T extends Encodable>(Map<Integer, Integer> countByShard, List<T> first) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.list(
                            countByShard.entrySet(),
                            (each, to) -> to.number(each.getKey()).number(each.getValue()))
                    .list(first, Encodable::write);
        }
    }

    /** A shard with a backlog goes through it in slices, and rests between two walks. */
    private static final long SLOW_SHARD_MS = 3000;

    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,18}):([!-~]{1,200})");

    private final Reactor reactor;
    private final ScatterGather scatterGather;
    private final Items<T> items;

    ShardList(Node node, Items<T> items) {
        reactor = node.reactors().getFirst();
        scatterGather = node.scatterGather();
        this.items = items;
        scatterGather.offer(this);
    }

    /** @param query one for the stuck must ask for one more than a page, to learn whether there are more */
    void serve(Exchange exchange, InspectionQuery query, BiConsumer<T, JsonBuffer> view) {
        reactor.loop()
                .execute(() -> scatterGather.ask(
                        this, query, result -> exchange.resume(() -> show(exchange, query, result.answer(), view))));
    }

    /** Where the request's page starts. */
    static WaitRank after(Exchange exchange) {
        String cursor = exchange.target().parameter("after");
        if (cursor == null || cursor.isEmpty()) {
            return WaitRank.START;
        }
        Matcher parts = CURSOR.matcher(cursor);
        if (!parts.matches()) {
            throw Problem.invalid("after", "is not a cursor of this list");
        }

        return new WaitRank(Long.parseLong(parts.group(1)), parts.group(2));
    }

    private void show(Exchange exchange, InspectionQuery query, Found<T> found, BiConsumer<T, JsonBuffer> view) {
        int shards = items.kinds.stream()
                .mapToInt(kind -> exchange.placement().shards(kind).size())
                .sum();
        exchange.json(200, json -> {
            List<T> page = found.first;
            if (!(query instanceof InspectionQuery.Recent)) {
                boolean more = page.size() == query.limit();
                json.writeBooleanProperty("more", more);
                if (more) {
                    page = page.subList(0, page.size() - 1);
                    WaitRank last = items.rank.apply(page.getLast());
                    json.writeStringProperty("next", last.sinceMs() + ":" + last.key());
                }
                json.writeNumberProperty(
                        "total",
                        found.countByShard.values().stream()
                                .mapToLong(Integer::longValue)
                                .sum());
            }
            json.writeNumberProperty("silent_shards", shards - found.countByShard.size());
            Json.objects(json, items.name, page, each -> view.accept(each, json));
        });
    }

    @Override
    public String name() {
        return items.name;
    }

    @Override
    public List<Part<Found<T>>> parts(Decoder question) {
        Query query = new Query.Inspect(InspectionQuery.read(question));
        return reactor.view().replicas().values().stream()
                .filter(ReplicaStatus::leading)
                .map(ReplicaStatus::shard)
                .filter(shard -> items.kinds.contains(
                        reactor.view().placement().shard(shard).kind()))
                .sorted()
                .<Part<Found<T>>>map(shard -> then -> reactor.router()
                        .read(
                                shard,
                                query,
                                0,
                                answer -> then.accept(
                                        answer instanceof Answer.Ok ok
                                                ? ofShard(shard, Reply.valueOf(ok.body()))
                                                : nothing())))
                .toList();
    }

    private Found<T> ofShard(int shard, Decoder answer) {
        return new Found<>(Map.of(shard, answer.count()), answer.list(items.reader));
    }

    @Override
    public long slowPartMs() {
        return SLOW_SHARD_MS;
    }

    @Override
    public Found<T> nothing() {
        return new Found<>(new HashMap<>(), List.of());
    }

    @Override
    public Found<T> merge(Found<T> sum, Found<T> other, Decoder question) {
        sum.countByShard.putAll(other.countByShard);
        Map<Object, T> byId = new HashMap<>();
        Stream.concat(sum.first.stream(), other.first.stream())
                .forEach(each -> byId.put(items.identity.apply(each), each));
        InspectionQuery query = InspectionQuery.read(question);
        return new Found<>(
                sum.countByShard,
                byId.values().stream()
                        .sorted(items.order.apply(query))
                        .limit(query.limit())
                        .toList());
    }

    @Override
    public Found<T> read(Decoder answer) {
        Map<Integer, Integer> counts = new HashMap<>();
        for (int shards = answer.count(); shards > 0; shards--) {
            counts.put(answer.count(), answer.count());
        }
        return new Found<>(counts, answer.list(items.reader));
    }
}

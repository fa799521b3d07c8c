package pay.tessaly.server.console;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.survey.Survey;
import pay.tessaly.cluster.survey.Topic;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.server.api.Exchange;
import pay.tessaly.server.json.Json;
import pay.tessaly.server.shard.Inspection;
import pay.tessaly.server.shard.InspectionQuery;
import pay.tessaly.server.shard.Inspector;
import pay.tessaly.server.shard.Kinds;
import pay.tessaly.server.shard.Query;

/** The cluster's stuck checkouts, and its latest. Each node asks the shards that it leads. */
final class CheckoutLists implements Topic<CheckoutLists.Found> {
    private static final int DEFAULT_STUCK_S = 10;
    private static final int MAX_STUCK_S = 30 * 86_400;
    private static final int MAX_STUCK = 500;
    private static final int DEFAULT_LIMIT = 50;

    /** Counts are kept by shard, because two nodes may both ask one while its leader changes. */
    record Found(Map<Integer, Integer> countByShard, List<Inspection> first) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.list(
                            countByShard.entrySet(),
                            (each, to) -> to.number(each.getKey()).number(each.getValue()))
                    .list(first, Inspection::write);
        }
    }

    private final Lane lane;
    private final Survey survey;

    CheckoutLists(Node node) {
        lane = node.lanes().getFirst();
        survey = node.survey();
    }

    void stuck(Exchange exchange) {
        serve(
                exchange,
                new InspectionQuery.Stuck(
                        exchange.target().whole("for_s", 0, MAX_STUCK_S, DEFAULT_STUCK_S) * 1000L,
                        exchange.target().whole("limit", 1, MAX_STUCK, DEFAULT_LIMIT)));
    }

    void recent(Exchange exchange) {
        serve(
                exchange,
                new InspectionQuery.Recent(exchange.target().whole("limit", 1, Inspector.MAX_RECENT, DEFAULT_LIMIT)));
    }

    private void serve(Exchange exchange, InspectionQuery query) {
        lane.loop()
                .execute(() -> survey.ask(
                        this, query, result -> exchange.resume(() -> show(exchange, query, result.answer()))));
    }

    private static void show(Exchange exchange, InspectionQuery query, Found found) {
        int shards = exchange.placement().shards(Kinds.CHECKOUT).size();
        exchange.json(200, json -> {
            if (query instanceof InspectionQuery.Stuck) {
                json.writeNumberProperty(
                        "total",
                        found.countByShard.values().stream()
                                .mapToLong(Integer::longValue)
                                .sum());
            }
            json.writeNumberProperty("silent_shards", shards - found.countByShard.size());
            Json.objects(json, "checkouts", found.first, each -> new TimelineView(exchange, each).summary(json));
        });
    }

    @Override
    public String name() {
        return "checkouts";
    }

    @Override
    public List<Part<Found>> parts(Decoder question) {
        Query query = new Query.Inspect(InspectionQuery.read(question));
        return lane.view().replicas().values().stream()
                .filter(ReplicaStatus::leading)
                .map(ReplicaStatus::shard)
                .filter(shard -> lane.view().placement().shard(shard).kind().equals(Kinds.CHECKOUT))
                .sorted()
                .<Part<Found>>map(shard -> then -> lane.router()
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

    private static Found ofShard(int shard, Decoder answer) {
        return new Found(Map.of(shard, answer.count()), answer.list(Inspection::read));
    }

    @Override
    public Found nothing() {
        return new Found(new HashMap<>(), List.of());
    }

    @Override
    public Found merge(Found sum, Found other, Decoder question) {
        sum.countByShard.putAll(other.countByShard);
        Map<String, Inspection> byId = new HashMap<>();
        Stream.concat(sum.first.stream(), other.first.stream())
                .forEach(each -> byId.put(each.checkout().key(), each));
        InspectionQuery query = InspectionQuery.read(question);
        return new Found(
                sum.countByShard,
                byId.values().stream()
                        .sorted(Comparator.comparing(
                                Inspection::checkout,
                                query instanceof InspectionQuery.Stuck
                                        ? Inspector.LONGEST_WAIT_FIRST
                                        : Inspector.LAST_CHANGED_FIRST))
                        .limit(query.limit())
                        .toList());
    }

    @Override
    public Found read(Decoder answer) {
        Found counts = nothing();
        for (int shards = answer.count(); shards > 0; shards--) {
            counts.countByShard.put(answer.count(), answer.count());
        }
        return new Found(counts.countByShard, answer.list(Inspection::read));
    }
}

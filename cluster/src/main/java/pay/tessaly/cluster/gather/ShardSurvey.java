package pay.tessaly.cluster.gather;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Puts one query to many shards without calling each. It goes down a {@link ScatterGather} tree, and every node reads
 * the shards that it leads. Each answer is that of an ordinary read, made after the question was asked. A shard whose
 * answer doesn't come that way is read directly, so a fault in the tree costs only time.
 */
public final class ShardSurvey implements Topic<ShardSurvey.Answers> {
    /** So few nodes are as well called directly. */
    private static final int MAX_DIRECT = 2 * ScatterGather.BRANCHES;

    public record Answers(Map<Integer, byte[]> byShard) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.list(byShard.entrySet(), (each, to) -> to.number(each.getKey()).bytes(each.getValue()));
        }
    }

    private final Reactor first;
    private final ScatterGather scatterGather;

    public ShardSurvey(Reactor first, ScatterGather scatterGather) {
        this.first = first;
        this.scatterGather = scatterGather;
    }

    /**
     * On any reactor. Other shards of the same kinds are asked too, so the query must change nothing.
     *
     * @param then gets one answer for each shard, later, on the caller's reactor
     */
    public void read(Reactor caller, List<Shard> shards, Encodable query, BiConsumer<Shard, Answer> then) {
        Placement placement = caller.view().newest();
        if (Math.min(shards.size(), placement.members().size()) <= MAX_DIRECT) {
            complete(caller, shards, query, nothing(), then);
            return;
        }
        List<String> kinds = shards.stream().map(Shard::kind).distinct().toList();
        Encodable question = out -> out.list(kinds, (kind, to) -> to.text(kind)).bytes(query.toBytes());
        first.loop()
                .execute(() -> scatterGather.ask(
                        this,
                        question,
                        leadersOf(shards),
                        result -> caller.loop().execute(() -> complete(caller, shards, query, result.answer(), then))));
    }

    /** A dead node is soon thought to lead nothing, and then nobody waits for it. */
    private List<String> leadersOf(List<Shard> shards) {
        Placement placement = first.view().newest();
        return shards.stream()
                .<String>mapMulti((shard, nodes) -> {
                    int leader = first.view().liveLeader(shard.id());
                    if (leader != Shard.NO_REPLICA_ID) {
                        nodes.accept(placement.shard(shard.id()).node(leader));
                    }
                })
                .distinct()
                .sorted()
                .toList();
    }

    private static void complete(
            Reactor caller, List<Shard> shards, Encodable query, Answers gathered, BiConsumer<Shard, Answer> then) {
        for (Shard shard : shards) {
            byte[] body = gathered.byShard.get(shard.id());
            if (body == null) {
                caller.router().read(shard.id(), query, 0, answer -> then.accept(shard, answer));
            } else {
                then.accept(shard, new Answer.Ok(body));
            }
        }
    }

    @Override
    public String name() {
        return "shards";
    }

    @Override
    public List<Part<Answers>> parts(Decoder question) {
        List<String> kinds = question.list(Decoder::text);
        byte[] query = question.bytes();
        return first.view().replicas().values().stream()
                .filter(ReplicaStatus::leading)
                .map(ReplicaStatus::shard)
                .filter(shard ->
                        kinds.contains(first.view().newest().shard(shard).kind()))
                .sorted()
                .<Part<Answers>>map(shard -> then -> first.router()
                        .read(
                                shard,
                                out -> out.raw(query, 0, query.length),
                                0,
                                answer -> then.accept(
                                        answer instanceof Answer.Ok ok
                                                ? new Answers(Map.of(shard, ok.bytes()))
                                                : nothing())))
                .toList();
    }

    @Override
    public Answers nothing() {
        return new Answers(new HashMap<>());
    }

    @Override
    public Answers merge(Answers sum, Answers other, Decoder question) {
        sum.byShard.putAll(other.byShard);
        return sum;
    }

    @Override
    public Answers read(Decoder answer) {
        Answers answers = nothing();
        for (int left = answer.count(); left > 0; left--) {
            answers.byShard.put(answer.count(), answer.bytes());
        }
        return answers;
    }
}

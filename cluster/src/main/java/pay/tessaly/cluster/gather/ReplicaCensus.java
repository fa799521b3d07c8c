package pay.tessaly.cluster.gather;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.replica.ForcedStart;
import pay.tessaly.cluster.route.View;

/** Asks the nodes themselves how their replicas are doing, so it works while the directory is down. Since V0_3. */
public final class ReplicaCensus implements Topic<ReplicaCensus.Replies> {
    private static final String NOBODY = "";

    /** The replicas of each node that answered. */
    public record Replies(Map<String, List<ReplicaStatus>> byNode) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.list(
                    byNode.entrySet(),
                    (node, to) -> to.text(node.getKey()).list(node.getValue(), ReplicaStatus::write));
        }
    }

    private final ScatterGather scatterGather;
    private final View view;
    private final String self;
    private final ForcedStart forcedStart;

    public ReplicaCensus(ScatterGather scatterGather, View view, String self, ForcedStart forcedStart) {
        this.scatterGather = scatterGather;
        this.view = view;
        this.self = self;
        this.forcedStart = forcedStart;
    }

    /** On the first reactor. */
    public void take(Consumer<Replies> then) {
        startWithout(NOBODY, then);
    }

    /** Also gives each node that it reaches the order of a {@link ForcedStart}. */
    public void startWithout(String node, Consumer<Replies> then) {
        scatterGather.ask(this, out -> out.text(node), result -> then.accept(result.answer()));
    }

    @Override
    public String name() {
        return "replicas";
    }

    @Override
    public List<Part<Replies>> parts(Decoder question) {
        String without = question.text();
        return List.of(then -> {
            if (!without.equals(NOBODY)) {
                forcedStart.order(without);
            }
            then.accept(new Replies(Map.of(self, List.copyOf(view.replicas().values()))));
        });
    }

    @Override
    public Replies nothing() {
        return new Replies(new LinkedHashMap<>());
    }

    @Override
    public Replies merge(Replies sum, Replies other, Decoder question) {
        sum.byNode.putAll(other.byNode);
        return sum;
    }

    @Override
    public Replies read(Decoder answer) {
        Replies replies = nothing();
        for (int left = answer.count(); left > 0; left--) {
            replies.byNode.put(answer.text(), answer.list(ReplicaStatus::read));
        }
        return replies;
    }
}

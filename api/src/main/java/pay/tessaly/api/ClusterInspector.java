package pay.tessaly.api;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.directory.ClusterStatus;
import pay.tessaly.cluster.directory.DirectoryQuery;
import pay.tessaly.cluster.gather.ReplicaCensus;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;

/** What an operator needs when shards have stopped, and the directory perhaps with them: their state, and a way on. */
public final class ClusterInspector {
    private static final String WARNING = "if a node that is left was put back from a snapshot of its disk, "
            + "writes that only it and the abandoned node had are lost";

    private final Node node;
    private final ReplicaCensus census;
    private final UnfiledActs unfiled;

    public ClusterInspector(Node node, UnfiledActs unfiled) {
        this.node = node;
        this.unfiled = unfiled;
        census =
                new ReplicaCensus(node.scatterGather(), node.view(), node.self().name(), node.forcedStart());
        node.scatterGather().offer(census);
    }

    /** Gives the status, and whether it is the directory's. Otherwise it is the nodes' own word, on this node's placement. */
    public void status(Exchange exchange, BiConsumer<ClusterStatus, Boolean> then) {
        Runnable askNodes = () -> onFirstReactor(exchange, census::take, status -> then.accept(status, false));
        if (node.view().liveLeader(Shard.DIRECTORY_ID) == Shard.NO_REPLICA_ID) {
            askNodes.run();
            return;
        }
        exchange.reactor().router().read(Shard.DIRECTORY_ID, new DirectoryQuery.Status(), 0, answer -> {
            if (answer instanceof Answer.Ok) {
                exchange.run(() -> then.accept(ClusterStatus.read(Exchange.body(answer)), true));
            } else {
                askNodes.run();
            }
        });
    }

    /** Lets the shards that have no leader go on without this node. */
    public void startWithout(Exchange exchange, String name) {
        onFirstReactor(exchange, census::take, status -> {
            int[] leaders = status.leaders();
            List<Integer> stopped = status.placement().shards().stream()
                    .filter(shard -> leaders[shard.id()] == Shard.NO_REPLICA_ID
                            && shard.replicaIdOf(name) != Shard.NO_REPLICA_ID)
                    .map(Shard::id)
                    .toList();
            List<ReplicaStatus> replicas = status.alive().get(name);
            if (replicas != null
                    && replicas.stream()
                            .noneMatch(
                                    replica -> stopped.contains(replica.shard()) && isUnableToStart(replica, status))) {
                throw new Problem(409, "cannot_change_node", name + " is running, so no shard waits for it");
            }
            new AdminActs(exchange)
                    .recordBefore(
                            unfiled,
                            done -> onFirstReactor(
                                    exchange, reply -> census.startWithout(name, reply), _ -> done.run()),
                            () -> exchange.json(
                                    200,
                                    json -> json.writeStringProperty("name", name)
                                            .writePOJOProperty("shards", stopped)
                                            .writeStringProperty("warning", WARNING)));
        });
    }

    /** An assignment's new host waits while a peer is out, which can't be put back in without it. */
    private static boolean isUnableToStart(ReplicaStatus replica, ClusterStatus status) {
        Shard shard = status.placement().shard(replica.shard());
        return replica.state() == ReplicaStatus.State.WAITING_FOR_PEERS
                && shard.assignments().stream()
                        .allMatch(assignment -> status.alive().containsKey(assignment.node()));
    }

    private void onFirstReactor(
            Exchange exchange, Consumer<Consumer<ReplicaCensus.Replies>> ask, Consumer<ClusterStatus> then) {
        node.reactors()
                .getFirst()
                .loop()
                .execute(() -> ask.accept(replies -> exchange.reactor()
                        .loop()
                        .execute(() -> exchange.run(() ->
                                then.accept(new ClusterStatus(exchange.placement(), replies.byNode(), Map.of()))))));
    }
}

package pay.tessaly.simulation.split;

import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Nodes join a cluster of three, and nobody asks for a split. It must end with the shards of one founded that large. */
public final class Growth implements Scenario {
    private final World world;
    private final int nodes;
    private final int shards;

    public Growth(World world, int nodes, int shards) {
        this.world = world;
        this.nodes = nodes;
        this.shards = shards;
        for (int each = world.shape().nodes(); each < nodes; each++) {
            world.time()
                    .afterMs(
                            world.time().random().nextLong(world.shape().faultyMs() / 2),
                            () -> world.addMachine().start());
        }
    }

    public static Shape shape(Timeline time) {
        return new Shape(3, 0, 1, 0, 1, 1 << 20, 86_400_000, time.between(5000, 10_000));
    }

    @Override
    public String unfinished() {
        String why = Splitter.whyNotSplit(world, shards);
        return why.isEmpty() && leaders().size() < nodes ? "some nodes lead nothing: " + leaders() : why;
    }

    /** In a large cluster the ledger's leader is spared checkout shards, so both kinds count. */
    private Map<String, Long> leaders() {
        return ShardKinds.shards(world.placement().orElseThrow()).stream()
                .collect(Collectors.groupingBy(shard -> shard.node(shard.preferred()), Collectors.counting()));
    }

    @Override
    public void inspect() {
        Placement placement = world.placement().orElseThrow();
        int count = placement.shards(ShardKinds.CHECKOUT).size();
        Violation.unless(count == shards, "%d nodes have %d checkout shards", nodes, count);
    }
}

package pay.tessaly.simulation.network;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Keeps the smallest cluster that relays busy enough to do so. Each read is a call to every ledger shard. */
public final class Readers {
    private static final long GAP_MS = 16;

    private Readers() {}

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(16, time.chance(0.5) ? 0 : 3)
                .withShards(4, 12)
                .withFaultyMs(6000);
    }

    /** Its ledger shards are few enough to be hubs. */
    public static Shape shapeWithHubs(Timeline time) {
        return shape(time).withShards(6, 2);
    }

    public static void start(World world, BooleanSupplier goOn, Consumer<Reply> onReply) {
        for (int reactor = 0; reactor < world.shape().nodes() * world.shape().reactors(); reactor++) {
            world.time()
                    .repeat(
                            GAP_MS,
                            goOn,
                            () -> world.client().call("GET", "/v1/accounts/platform:fees?currency=USD", "", onReply));
        }
    }
}

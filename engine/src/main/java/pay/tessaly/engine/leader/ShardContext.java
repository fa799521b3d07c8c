package pay.tessaly.engine.leader;

import java.util.concurrent.atomic.AtomicInteger;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.KeyAges;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.money.part.EnclosingHistory;

/**
 * Where one replica of a shard runs.
 *
 * @param lastAnswers the node's count of answers from the gateway that a shard's next leader should hear of
 */
public record ShardContext(
        Reactor reactor,
        Shard shard,
        EnclosingHistory history,
        Gateways gateways,
        ShardFeed feed,
        KeyAges keyAges,
        AtomicInteger lastAnswers) {
    long heapOfAReplica() {
        return reactor.view().heaps().leastFor(reactor.view().newest().shard(shard.id()));
    }

    public Meters meters() {
        return gateways.meters();
    }
}

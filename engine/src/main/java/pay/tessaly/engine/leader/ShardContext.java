package pay.tessaly.engine.leader;

import pay.tessaly.base.Archive;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayScheduler;
import pay.tessaly.engine.gateway.ShardFeed;

/** Where one replica of a shard runs. */
public record ShardContext(Reactor reactor, Shard shard, Archive archive, GatewayScheduler scheduler, ShardFeed feed) {}

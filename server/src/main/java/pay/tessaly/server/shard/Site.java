package pay.tessaly.server.shard;

import java.util.concurrent.Semaphore;
import pay.tessaly.base.Archive;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.server.gateway.GatewayScheduler;

/** Where one replica of a shard runs. */
record Site(Lane lane, Shard shard, Archive archive, GatewayScheduler desk, Semaphore verifying) {}

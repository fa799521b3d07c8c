package pay.tessaly.cluster.raft;

import io.microraft.RaftEndpoint;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;

/** A member of a Raft group. A smaller group has the first of {@link #ALL}. */
record ReplicaId(int number) implements RaftEndpoint {
    static final List<RaftEndpoint> ALL = IntStream.range(0, Shard.MAX_REPLICAS)
            .<RaftEndpoint>mapToObj(ReplicaId::new)
            .toList();

    @Override
    public Object getId() {
        return number;
    }

    static int of(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? Shard.NO_REPLICA_ID : ((ReplicaId) endpoint).number;
    }
}

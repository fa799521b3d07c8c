package pay.tessaly.cluster.raft;

import io.microraft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;

/** A member of a Raft group. */
record ReplicaId(int number) implements RaftEndpoint {
    static final List<RaftEndpoint> ALL = List.of(new ReplicaId(0), new ReplicaId(1), new ReplicaId(2));

    @Override
    public Object getId() {
        return number;
    }

    static int of(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? Shard.NO_REPLICA_ID : ((ReplicaId) endpoint).number;
    }
}

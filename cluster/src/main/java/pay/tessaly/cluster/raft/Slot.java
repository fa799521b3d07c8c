package pay.tessaly.cluster.raft;

import io.microraft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;

/** A member of a Raft group. */
record Slot(int number) implements RaftEndpoint {
    static final List<RaftEndpoint> ALL = List.of(new Slot(0), new Slot(1), new Slot(2));

    @Override
    public Object getId() {
        return number;
    }

    static int of(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? Shard.NO_SLOT : ((Slot) endpoint).number;
    }
}

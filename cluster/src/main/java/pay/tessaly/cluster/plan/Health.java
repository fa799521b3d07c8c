package pay.tessaly.cluster.plan;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.ReplicaStatus;

/** What the directory has heard from the nodes. */
public interface Health {
    enum Presence {
        /** Its last heartbeat is fresh, and it isn't shutting down. */
        STEADY,
        /** It has missed a heartbeat, or is shutting down. */
        DOUBTFUL,
        SILENT,
        /** Silent for longer than a restart takes. */
        DEAD;

        public boolean isAlive() {
            return this == STEADY || this == DOUBTFUL;
        }
    }

    Presence of(String node);

    /** Whether it last said that it shouldn't lead. */
    boolean isImpaired(String node);

    /** Whether all of the zone fell silent, and so recently that its replicas aren't worth rebuilding yet. */
    boolean isAwaited(String zone);

    /** Null unless the node is alive and has a copy of the shard. */
    @Nullable
    ReplicaStatus replica(String node, int shard);
}

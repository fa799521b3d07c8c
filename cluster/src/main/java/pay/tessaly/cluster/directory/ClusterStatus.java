package pay.tessaly.cluster.directory;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;

/** The placement, with the replicas and health of each node that is alive, in the order in which they were heard. */
public record ClusterStatus(
        Placement placement, Map<String, List<ReplicaStatus>> alive, Map<String, HealthReport> health)
        implements Encodable {
    /** For each shard, the replica of its live leader or {@link Shard#NO_REPLICA_ID}. A node that has just died is outbid by the later word of its successor. */
    public int[] leaders() {
        int[] replicaIds = new int[placement.shards().size()];
        Arrays.fill(replicaIds, Shard.NO_REPLICA_ID);
        alive.forEach((node, replicas) -> replicas.stream()
                .filter(replica ->
                        replica.leading() && placement.shard(replica.shard()).replicaIdOf(node) != Shard.NO_REPLICA_ID)
                .forEach(replica -> replicaIds[replica.shard()] =
                        placement.shard(replica.shard()).replicaIdOf(node)));
        return replicaIds;
    }

    @Override
    public void write(Encoder out) {
        placement.write(out);
        out.list(alive.entrySet(), (node, to) -> to.text(node.getKey()).list(node.getValue(), ReplicaStatus::write));
        health.forEach((node, report) -> report.write(out.text(node)));
    }

    public static ClusterStatus read(Decoder in) {
        ClusterStatus status = new ClusterStatus(Placement.read(in), new LinkedHashMap<>(), new LinkedHashMap<>());
        for (int left = in.count(); left > 0; left--) {
            status.alive.put(in.text(), in.list(ReplicaStatus::read));
        }

        while (in.remaining() > 0) {
            status.health.put(in.text(), HealthReport.read(in));
        }
        return status;
    }
}

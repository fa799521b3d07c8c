package pay.tessaly.server.metrics;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.server.json.Json;
import pay.tessaly.server.shard.Intake;

/** The meters of all of a node's lanes, and the gauges of the node as a whole. */
public record NodeMeters(List<Loop> loops, List<Meters> lanes, Disk disk) {
    public NodeMeters(Host host) {
        this(host.loops(), host.loops().stream().map(Meters::new).toList(), host.disk());
    }

    public Meters of(Lane lane) {
        return lanes.get(lane.index());
    }

    /** Visits each lane in turn, and comes back to the caller's. */
    public void read(Lane caller, Consumer<Readings> then) {
        Readings readings = new Readings();
        addClusterGauges(caller.view(), readings);
        readings.add(Metric.DISK_FREE_BYTES, disk.freeBytes());
        visit(0, readings, () -> caller.loop().execute(() -> then.accept(readings)));
    }

    private void visit(int lane, Readings readings, Runnable done) {
        if (lane == lanes.size()) {
            done.run();
            return;
        }
        loops.get(lane).execute(() -> {
            lanes.get(lane).addTo(readings);
            visit(lane + 1, readings, done);
        });
    }

    private static void addClusterGauges(View view, Readings readings) {
        Placement placement = view.placement();
        HealthReport health = view.health().report();
        view.health()
                .checks()
                .forEach(check -> readings.add(Metric.HEALTH_CHECK_FAILING, health.fails(check) ? 1 : 0, check));
        readings.add(Metric.NODE_IMPAIRED, health.impaired() ? 1 : 0);
        for (ReplicaStatus.State state : ReplicaStatus.State.values()) {
            readings.add(Metric.REPLICAS, 0, Json.name(state));
        }
        for (ReplicaStatus replica : view.replicas().values()) {
            readings.add(Metric.REPLICAS, 1, Json.name(replica.state()));
            readings.add(
                    Metric.SHARDS_LED,
                    replica.leading() ? 1 : 0,
                    placement.shard(replica.shard()).kind());
        }
        readings.add(
                Metric.LEADERLESS_SHARDS,
                placement.shards().stream()
                        .filter(shard -> view.liveLeader(shard.id()) == Shard.NO_SLOT)
                        .count());
        readings.add(Metric.LAST_BACKUP_TIMESTAMP_SECONDS, LastBackup.timestampSeconds(placement));
        for (Intake kind : Intake.values()) {
            readings.add(Metric.INTAKE_PAUSED, kind.isPaused(placement) ? 1 : 0, Json.name(kind));
        }
    }
}

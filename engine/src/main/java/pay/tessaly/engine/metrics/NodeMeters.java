package pay.tessaly.engine.metrics;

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
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.engine.trace.SpanLog;

/** The meters of all of a node's reactors, and the gauges of the node as a whole. */
public record NodeMeters(List<Loop> loops, List<Meters> reactors, Disk disk, SpanLog spans) {
    public NodeMeters(Host host) {
        this(host, new SpanLog(1000 * host.loops().getFirst().wallMs()));
    }

    private NodeMeters(Host host, SpanLog spans) {
        this(
                host.loops(),
                host.loops().stream().map(loop -> new Meters(loop, spans)).toList(),
                host.disk(),
                spans);
    }

    public Meters of(Reactor reactor) {
        return reactors.get(reactor.index());
    }

    /** Visits each reactor in turn, and comes back to the caller's. */
    public void read(Reactor caller, Consumer<Readings> then) {
        Readings readings = new Readings();
        addClusterGauges(caller.view(), readings);
        readings.add(Metric.DISK_FREE_BYTES, disk.freeBytes());
        visit(0, readings, () -> caller.loop().execute(() -> then.accept(readings)));
    }

    private void visit(int reactor, Readings readings, Runnable done) {
        if (reactor == reactors.size()) {
            done.run();
            return;
        }
        loops.get(reactor).execute(() -> {
            reactors.get(reactor).addTo(readings);
            visit(reactor + 1, readings, done);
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
                        .filter(shard -> view.liveLeader(shard.id()) == Shard.NO_REPLICA_ID)
                        .count());
        readings.add(Metric.SHARDS_AWAITING_NODE, 0, "");
        view.awaitedNodes().forEach((shard, nodes) -> {
            if (view.liveLeader(shard) == Shard.NO_REPLICA_ID) {
                nodes.forEach(node -> readings.add(Metric.SHARDS_AWAITING_NODE, 1, node));
            }
        });
        readings.add(Metric.LAST_BACKUP_TIMESTAMP_SECONDS, LastBackup.timestampSeconds(placement));
        for (Intake kind : Intake.values()) {
            readings.add(Metric.INTAKE_PAUSED, kind.isPaused(placement) ? 1 : 0, Json.name(kind));
        }
    }
}

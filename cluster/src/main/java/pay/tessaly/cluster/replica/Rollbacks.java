package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.health.NodeHealth;

/** Those of a node's shards that are known to have lost commits, or that wait to find out: see {@link ContinuityWatch}. Any thread may use it. */
public final class Rollbacks {
    /** Makes the directory's command that changes one setting. */
    @FunctionalInterface
    public interface SettingCommand {
        Encodable of(long id, String name, String value);
    }

    final SettingCommand setting;
    private final NodeHealth health;
    private final long lastRunMs;
    private final Set<Integer> shards = new ConcurrentSkipListSet<>();

    /** By shard, for those that this node leads. */
    private final Map<Integer, List<String>> awaited = new ConcurrentSkipListMap<>();

    public Rollbacks(NodeHealth health, long lastRunMs, SettingCommand setting) {
        this.setting = setting;
        this.lastRunMs = lastRunMs;
        this.health = health;
    }

    /** When this node's folder was last in use before this run, or 0. */
    long lastRunMs() {
        return lastRunMs;
    }

    boolean exist() {
        return !shards.isEmpty();
    }

    /** @param gateways those whose feeds the shard has yet to be compared with */
    void setAwaited(int shard, List<String> gateways) {
        if (!gateways.equals(awaited.getOrDefault(shard, List.of()))) {
            awaited.compute(shard, (_, _) -> gateways.isEmpty() ? null : gateways);
            reportAwaited();
        }
    }

    private synchronized void reportAwaited() {
        List<String> gateways =
                awaited.values().stream().flatMap(List::stream).distinct().toList();
        if (gateways.isEmpty()) {
            health.pass(HealthReport.COMPARISON_CHECK);
        } else {
            health.fail(
                    HealthReport.COMPARISON_CHECK,
                    "the shards " + awaited.keySet()
                            + " hold requests back after a restart, until they have read the settlement feed of "
                            + String.join(", ", gateways));
        }
    }

    synchronized void set(int shard, boolean hasGoneBack) {
        setAwaited(shard, List.of());
        if (!(hasGoneBack ? shards.add(shard) : shards.remove(shard))) {
            return;
        }
        if (exist()) {
            health.fail(
                    HealthReport.ROLLBACK_CHECK,
                    "the shards " + shards + " lack payments that a gateway has settled; see this node's log");
        } else {
            health.pass(HealthReport.ROLLBACK_CHECK);
        }
    }
}

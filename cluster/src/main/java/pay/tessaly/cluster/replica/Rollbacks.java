package pay.tessaly.cluster.replica;

import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.health.NodeHealth;

/** Those of a node's shards that are known to have lost commits: see {@link ContinuityWatch}. Any thread may use it. */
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

    synchronized void set(int shard, boolean hasGoneBack) {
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

package pay.tessaly.engine.metrics;

import pay.tessaly.cluster.placement.Placement;

/** When the last complete backup was taken, as the cluster's settings have it. */
public final class LastBackup {
    public static final String SETTING = "last-backup-ms";

    private LastBackup() {}

    static long timestampSeconds(Placement placement) {
        return Long.parseLong(placement.settings().getOrDefault(SETTING, "0")) / 1000;
    }
}

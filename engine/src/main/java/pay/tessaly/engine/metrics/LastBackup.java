package pay.tessaly.engine.metrics;

import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;

/** When the last complete backup was taken, as the cluster's settings have it. */
public final class LastBackup {
    public static final Setting<Long> TAKEN_AT_MS =
            Setting.number("last-backup-ms").withDefault(0L);

    private LastBackup() {}

    static long timestampSeconds(Placement placement) {
        return TAKEN_AT_MS.in(placement) / 1000;
    }
}

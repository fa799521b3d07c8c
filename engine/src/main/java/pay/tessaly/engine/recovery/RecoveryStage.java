package pay.tessaly.engine.recovery;

import java.util.Map;
import pay.tessaly.cluster.placement.Placement;

/**
 * How far a cluster has come since a restore. Only an operator moves it on, and it never goes back, so a node with old
 * settings errs towards doing less.
 *
 * <p>The first two stages are pauses of intake, so that a live cluster checks nothing more than whether it is paused.
 */
public enum RecoveryStage {
    /** The original may still be running. Nothing is written to the gateway, no webhook is sent, and no work is taken. */
    STANDBY,
    /** Checkouts run. A refund or payout is booked if the gateway shows it, and is never sent. */
    REPLAYING,
    /** Everything runs, but the gateway is searched before it is asked for anything. */
    SEARCHING,
    LIVE;

    /** When the backup was taken. It is set until the cluster is {@link #LIVE}. */
    public static final String SETTING = "restored-from";

    /** The value of a pause that the restore made. */
    public static final String PAUSE = "restore";

    public static RecoveryStage of(Placement placement) {
        Map<String, String> settings = placement.settings();
        if (!settings.containsKey(SETTING)) {
            return LIVE;
        }
        if (isOwnPause(settings, "paused/checkouts")) {
            return STANDBY;
        }
        return isOwnPause(settings, "paused/payouts") || isOwnPause(settings, "paused/refunds") ? REPLAYING : SEARCHING;
    }

    public static boolean isOwnPause(Map<String, String> settings, String name) {
        return settings.getOrDefault(name, "").startsWith(PAUSE);
    }

    /** Only for a cluster that isn't {@link #LIVE}. */
    public static long backupAtMs(Placement placement) {
        return Long.parseLong(placement.settings().get(SETTING));
    }
}

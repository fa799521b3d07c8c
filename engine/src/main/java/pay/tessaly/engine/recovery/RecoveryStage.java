package pay.tessaly.engine.recovery;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.money.finance.RestoreProgress;

/**
 * How far a cluster has come since a restore. Only an operator moves it on, and it never goes back, so a node with old
 * settings errs towards doing less.
 *
 * <p>The first two stages are pauses of intake, so that a live cluster checks nothing more than whether it is paused.
 */
public enum RecoveryStage {
    /** The original may still be running. Nothing is written to the gateway, no webhook is sent, and no work is taken. */
    STANDBY,
    /** A payment is booked if the gateway shows it. Nothing is written to the gateway. */
    REPLAYING,
    /** Everything runs, but the gateway is searched before it is asked for anything. */
    SEARCHING,
    LIVE;

    /** When the backup was taken. It is set until the cluster is {@link #LIVE}. */
    public static final Setting<Long> BACKUP_AT_MS = Setting.number("restored-from");

    /** Set once the lost cluster's last request shows in a search. Its value is the cluster's id, since settings outlive a restore. */
    static final Setting<Long> OUTWAITED = Setting.number("restore-outwaited");

    public static RecoveryStage of(Placement placement) {
        if (!BACKUP_AT_MS.isSetIn(placement)) {
            return LIVE;
        }
        if (Intake.CHECKOUTS.isPausedByRestore(placement)) {
            return STANDBY;
        }
        return Intake.PAYOUTS.isPausedByRestore(placement) || Intake.REFUNDS.isPausedByRestore(placement)
                ? REPLAYING
                : SEARCHING;
    }

    /** Whether an operator has said that the clients have sent everything again. */
    public boolean hasResumed() {
        return compareTo(SEARCHING) >= 0;
    }

    /** Whether a search that starts now shows all that the lost cluster asked for. */
    public static boolean isOutwaited(Placement placement) {
        return of(placement).hasResumed() || (hasOutwaited(placement) && !LaterGateways.areInDoubt(placement));
    }

    /** It stays true after the last stage, and is never true of a cluster that wasn't restored. */
    public static boolean hasOutwaited(Placement placement) {
        return OUTWAITED.findIn(placement).equals(Optional.of(placement.clusterId()));
    }

    /** The settings with which a cluster that takes this one's place, and has lost nothing, goes on where it was. */
    public static Map<String, String> carriedOver(Placement old, long newClusterId) {
        Map<String, String> settings = new TreeMap<>(RestoredRelease.afterRestoreOf(old));
        if (hasOutwaited(old)) {
            settings.putAll(OUTWAITED.to(newClusterId));
        }
        return settings;
    }

    /** What the ledger shards are to know of it. */
    public static RestoreProgress progressOf(Placement placement) {
        RecoveryStage stage = of(placement);
        if (stage == LIVE) {
            return RestoreProgress.NONE;
        }
        return new RestoreProgress(
                backupAtMs(placement),
                stage == SEARCHING && PayoutGate.isClosed(placement)
                        ? RestoreProgress.Stage.AWAITING_LIST
                        : RestoreProgress.Stage.valueOf(stage.name()));
    }

    /** Only for a cluster that isn't {@link #LIVE}. */
    public static long backupAtMs(Placement placement) {
        return BACKUP_AT_MS.in(placement);
    }
}

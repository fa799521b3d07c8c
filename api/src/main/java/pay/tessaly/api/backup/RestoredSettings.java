package pay.tessaly.api.backup;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.api.ApiKey;
import pay.tessaly.api.RestorePoint;
import pay.tessaly.api.access.CallbackSecrets;
import pay.tessaly.backoffice.events.WebhookSuspension;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.metrics.LastBackup;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.recovery.RestoredRelease;
import pay.tessaly.engine.shard.Intake;

/** The settings that a restored cluster starts with. */
public final class RestoredSettings {
    private static final String BY_OPERATOR = "yes";

    private RestoredSettings() {}

    public static Map<String, String> of(Manifest backup) {
        Placement old = backup.placement();
        Map<String, String> settings = forRecovery(old, backup.takenAtMs());
        settings.put(LastBackup.SETTING, Long.toString(backup.takenAtMs()));
        if (Tiering.isUsed(old)) {
            // A backup has the whole history.
            settings.putAll(Map.of(Tiering.BUDGET, "", Tiering.KEEP_LOCAL, "", Tiering.EARLIER_STORES, ""));
        }
        Map<Integer, Long> ends = new HashMap<>();
        backup.parts().forEach(part -> ends.put(part.shard(), part.taken().historyEnd()));
        new RestorePoint(old.clusterId(), backup.takenAtMs(), ends).addTo(old, settings);
        return settings;
    }

    /** Any credential or webhook may have been withdrawn since the copy, so none works until an admin vouches for it. */
    public static Map<String, String> forRecovery(Placement old, long copiedAtMs) {
        Map<String, String> settings = new TreeMap<>(ApiKey.suspendAll(old.settings()));
        settings.putAll(CallbackSecrets.DISTRUSTED);
        GatewayRoster.of(old).all().stream()
                .filter(gateway -> !gateway.sealedSecret().isEmpty())
                .forEach(gateway -> settings.putAll(gateway.distrusted().asSetting()));
        settings.putAll(WebhookSuspension.ofAll(old));
        settings.putAll(LaterGateways.afterRestoreOf(old));
        settings.putAll(RestoredRelease.afterRestoreOf(old));
        settings.putAll(Era.NONE);
        settings.putAll(PayoutGate.NONE);
        // A cluster that hadn't resumed may know no more than its own backup did.
        long knownUpToMs = RecoveryStage.of(old).hasResumed() ? copiedAtMs : RecoveryStage.backupAtMs(old);
        settings.put(RecoveryStage.SETTING, Long.toString(knownUpToMs));
        for (Intake kind : Intake.values()) {
            settings.put(kind.setting(), pause(!lifted(old, kind).isEmpty()));
        }
        return settings;
    }

    /** Whether the restore's own pause is in force. */
    public static boolean pauses(Placement placement, Intake kind) {
        return RecoveryStage.isOwnPause(placement.settings(), kind.setting());
    }

    /** The value of the restore's pause, with or without an operator's beneath it. */
    public static String pause(boolean byOperatorToo) {
        return RecoveryStage.PAUSE + (byOperatorToo ? ',' + BY_OPERATOR : "");
    }

    /** The changes that take the restore's pause off. That of payouts is the last, and so its end is the resume. */
    static Map<String, String> lifting(Placement placement, Intake kind, long wallMs) {
        Map<String, String> changes = new TreeMap<>(Map.of(kind.setting(), lifted(placement, kind)));
        if (kind == Intake.PAYOUTS
                && pauses(placement, kind)
                && placement.featureLevel().atLeast(FeatureLevel.V0_6)) {
            changes.putAll(Era.begunIn(placement, wallMs));
            changes.putAll(PayoutGate.CLOSING);
        }
        return changes;
    }

    /** The setting's value once the restore's pause is taken off. */
    private static String lifted(Placement placement, Intake kind) {
        return placement.settings().getOrDefault(kind.setting(), "").endsWith(BY_OPERATOR) ? BY_OPERATOR : "";
    }
}

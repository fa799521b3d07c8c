package pay.tessaly.api.backup;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.api.ApiKey;
import pay.tessaly.api.access.CallbackSecrets;
import pay.tessaly.backoffice.events.WebhookSuspension;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.RestorePoint;
import pay.tessaly.cluster.placement.Setting;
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

    private RestoredSettings() {}

    public static Map<String, String> of(Manifest backup) {
        Placement old = backup.placement();
        Map<String, String> settings = forRecovery(old, backup.takenAtMs());
        settings.putAll(LastBackup.TAKEN_AT_MS.to(backup.takenAtMs()));
        if (Tiering.isUsed(old) || Tiering.SPARE_STORE.isSetIn(old)) {
            // A backup has the whole history, and its new nodes have tested no store.
            settings.putAll(Setting.together(
                    Tiering.BUDGET.removal(),
                    Tiering.KEEP_LOCAL.removal(),
                    Tiering.EARLIER_STORES.removal(),
                    Tiering.SPARE_STORE.removal()));
        }
        Map<Integer, Long> ends = new HashMap<>();
        backup.parts().forEach(part -> ends.put(part.shard(), part.taken().historyEnd()));
        new RestorePoint(old.clusterId(), backup.takenAtMs(), ends).addTo(old, settings);
        return settings;
    }

    /** Any credential or webhook may have been withdrawn since the copy, so none works until an admin vouches for it. */
    public static Map<String, String> forRecovery(Placement old, long copiedAtMs) {
        Map<String, String> settings = new TreeMap<>(ApiKey.suspendAll(old));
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
        settings.putAll(RecoveryStage.BACKUP_AT_MS.to(knownUpToMs));
        for (Intake kind : Intake.values()) {
            settings.putAll(kind.pause().to(kind.pause().in(old).withRestore(true)));
        }
        return settings;
    }

    /** The changes that take the restore's pause off. That of payouts is the last, and so its end is the resume. */
    static Map<String, String> lifting(Placement placement, Intake kind, long wallMs) {
        Map<String, String> changes =
                new TreeMap<>(kind.pause().to(kind.pause().in(placement).withRestore(false)));
        if (kind == Intake.PAYOUTS
                && kind.isPausedByRestore(placement)
                && placement.featureLevel().atLeast(FeatureLevel.V0_6)) {
            changes.putAll(Era.begunIn(placement, wallMs));
            changes.putAll(PayoutGate.CLOSING);
        }
        return changes;
    }
}

package pay.tessaly.backoffice.events;

import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.recovery.RecoveryStage;

/** A restore suspends every webhook, since any may have been removed after the backup. A suspended one keeps its place. */
public final class WebhookSuspension {
    private WebhookSuspension() {}

    /** The settings that suspend them all. */
    public static Map<String, String> ofAll(Placement placement) {
        return Webhook.allIn(placement).stream().collect(Collectors.toMap(WebhookSuspension::setting, _ -> "yes"));
    }

    public static String setting(Webhook webhook) {
        return "suspended-webhook/" + webhook.name();
    }

    public static boolean isSuspended(Webhook webhook, Placement placement) {
        return placement.settings().containsKey(setting(webhook));
    }

    static boolean maySend(Webhook webhook, Placement placement) {
        return !isSuspended(webhook, placement) && RecoveryStage.of(placement) != RecoveryStage.STANDBY;
    }
}

package pay.tessaly.backoffice.events;

import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.engine.recovery.RecoveryStage;

/**
 * A restore suspends every webhook, since any may have been removed after the backup. A receiver suspends its own by
 * answering 410, as Standard Webhooks specifies. A suspended webhook keeps its place.
 */
public final class WebhookSuspension {
    private static final String AT_ANY_ADDRESS = "yes";

    private WebhookSuspension() {}

    /** The settings that suspend them all. */
    public static Map<String, String> ofAll(Placement placement) {
        return Webhook.allIn(placement).stream()
                .collect(Collectors.toMap(webhook -> setting(webhook).name(), _ -> AT_ANY_ADDRESS));
    }

    /** It names the address that is gone, so that giving the webhook another one ends it. */
    static DirectoryCommand ofGone(Webhook webhook, long changeId) {
        return DirectoryCommand.Configure.of(
                changeId, setting(webhook), webhook.url().toString());
    }

    /** The change that forgets a 410 when a webhook is given another address, so that it can go back to the first. */
    public static Map<String, String> onMove(Webhook before, Webhook after, Placement placement) {
        String at = setting(before).in(placement);
        return at.isEmpty() || at.equals(AT_ANY_ADDRESS) || before.url().equals(after.url())
                ? Map.of()
                : setting(before).removal();
    }

    /** The address that is suspended, if any. */
    public static Setting<String> setting(Webhook webhook) {
        return Setting.text("suspended-webhook/" + webhook.name()).withDefault("");
    }

    public static boolean isSuspended(Webhook webhook, Placement placement) {
        String at = setting(webhook).in(placement);
        return at.equals(AT_ANY_ADDRESS) || at.equals(webhook.url().toString());
    }

    static boolean maySend(Webhook webhook, Placement placement) {
        return !isSuspended(webhook, placement)
                && RecoveryStage.of(placement) != RecoveryStage.STANDBY
                && !StandbySetting.isOn(placement);
    }
}

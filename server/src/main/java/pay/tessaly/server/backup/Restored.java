package pay.tessaly.server.backup;

import java.util.Map;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.server.shard.Intake;

/** The settings of a cluster that was restored, and so has forgotten what it did after its backup. */
public final class Restored {
    /** When the backup was taken. While it is set, the gateway is searched before an operation is asked for. */
    static final String SETTING = "restored-from";

    private Restored() {}

    /** Balances may include funds that have left, so nothing new is paid out or refunded until those are known. */
    public static Map<String, String> settings(long backupAtMs) {
        return Map.of(
                SETTING, Long.toString(backupAtMs), Intake.PAYOUTS.setting(), "yes", Intake.REFUNDS.setting(), "yes");
    }

    public static boolean searchesFirst(Placement placement) {
        return placement.settings().containsKey(SETTING);
    }
}

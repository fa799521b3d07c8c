package pay.tessaly.engine.recovery;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.Intake;

/**
 * Keeps new payouts back after a resume, until an operator has told the cluster what no gateway can: which gateways the lost cluster had,
 * which of its payouts are pending, and that its nodes can make no more. Without any one of those, a balance may already have been paid.
 */
public final class PayoutGate {
    /** All that the gate reads and changes starts with this. */
    public static final String PREFIX = "restore";

    private static final String CLOSED = Intake.PAYOUT_GATE;
    private static final String LISTED_AT = "restore-payouts-listed";
    private static final String FINISH_ASKED = "restore-finish";

    public static final Map<String, String> CLOSING = Map.of(CLOSED, "wait");
    public static final Map<String, String> NONE = Map.of(CLOSED, "", LISTED_AT, "", FINISH_ASKED, "");

    private PayoutGate() {}

    public static boolean isClosed(Placement placement) {
        return placement.settings().containsKey(CLOSED);
    }

    /** Whether a restore keeps new payouts back, by the gate or by the pause before it. */
    public static boolean isAhead(Placement placement) {
        return isClosed(placement) || !RecoveryStage.of(placement).hasResumed();
    }

    public static Map<String, String> listed(long wallMs) {
        return Map.of(LISTED_AT, Long.toString(wallMs));
    }

    /** When the operator last gave the provider's list. */
    public static Optional<Long> listedAtMs(Placement placement) {
        return Optional.ofNullable(placement.settings().get(LISTED_AT)).map(Long::valueOf);
    }

    /** A lost payout is booked safely only while the gateway is searched first, so the finish waits for the gate. */
    public static Map<String, String> finishing(Placement placement) {
        return isClosed(placement) ? Map.of(FINISH_ASKED, "yes") : Map.of(RecoveryStage.SETTING, "");
    }

    /** Whether an operator has said that no client will send an old id again. */
    public static boolean isFinishAsked(Placement placement) {
        return RecoveryStage.of(placement) == RecoveryStage.LIVE
                || placement.settings().containsKey(FINISH_ASKED);
    }

    public static Map<String, String> opening(Placement placement) {
        Map<String, String> changes = new TreeMap<>(NONE);
        if (placement.settings().containsKey(FINISH_ASKED)) {
            changes.put(RecoveryStage.SETTING, "");
        }
        return changes;
    }
}

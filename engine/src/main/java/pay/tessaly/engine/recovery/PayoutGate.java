package pay.tessaly.engine.recovery;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.money.saga.OperationRef.Kind;

/**
 * Keeps new payouts back after a resume, until an operator has told the cluster what no gateway can: which gateways the lost cluster had,
 * which of its payouts are pending, and that its nodes can make no more. Without any one of those, a balance may already have been paid.
 */
public final class PayoutGate {
    /** All that the gate reads and changes starts with this. */
    public static final String PREFIX = "restore";

    /** What the operator's list covers. To the provider, a reversal is a refund. */
    public static final Set<Kind> LISTED_KINDS = Set.of(Kind.PAYOUT, Kind.REFUND, Kind.REVERSAL, Kind.CAPTURE);

    private static final Setting<Boolean> CLOSED = Intake.PAYOUT_GATE;
    private static final Setting<Long> LISTED_AT = Setting.number("restore-payouts-listed");
    private static final Setting<Boolean> FINISH_ASKED = Setting.flag("restore-finish", "yes");

    public static final Map<String, String> CLOSING = CLOSED.to(true);
    public static final Map<String, String> NONE =
            Setting.together(CLOSED.removal(), LISTED_AT.removal(), FINISH_ASKED.removal());

    private PayoutGate() {}

    public static boolean isClosed(Placement placement) {
        return CLOSED.in(placement);
    }

    /** Whether a restore keeps new payouts back, by the gate or by the pause before it. */
    public static boolean isAhead(Placement placement) {
        return isClosed(placement) || !RecoveryStage.of(placement).hasResumed();
    }

    public static Map<String, String> listed(long wallMs) {
        return LISTED_AT.to(wallMs);
    }

    /** When the operator last gave the provider's list. */
    public static Optional<Long> listedAtMs(Placement placement) {
        return LISTED_AT.findIn(placement);
    }

    /** A lost payout is booked safely only while the gateway is searched first, so the finish waits for the gate. */
    public static Map<String, String> finishing(Placement placement) {
        return isClosed(placement) ? FINISH_ASKED.to(true) : RecoveryStage.BACKUP_AT_MS.removal();
    }

    /** Whether an operator has said that no client will send an old id again. */
    public static boolean isFinishAsked(Placement placement) {
        return RecoveryStage.of(placement) == RecoveryStage.LIVE || FINISH_ASKED.in(placement);
    }

    public static Map<String, String> opening(Placement placement) {
        return FINISH_ASKED.in(placement) ? Setting.together(NONE, RecoveryStage.BACKUP_AT_MS.removal()) : NONE;
    }
}

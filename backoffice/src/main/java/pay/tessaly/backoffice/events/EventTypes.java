package pay.tessaly.backoffice.events;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.saga.Stored;

/** The types of event, and the kinds of record that give them. */
public final class EventTypes {
    public static final String AUTHORIZED = "checkout.authorized";
    public static final String DECLINED = "checkout.requires_payment_method";
    public static final String SETTINGS_CHANGED = "settings.changed";
    public static final String DEBT_REPAID = "debt.repaid";
    public static final String DEBT_WRITTEN_OFF = "debt.written_off";
    public static final String ADJUSTED = "adjustment.posted";
    public static final String RUN_FINISHED = "run.finished";
    public static final String HOLD_PLACED = "hold.placed";
    public static final String HOLD_RELEASED = "hold.released";
    public static final String FEE_REVERSED = "fee.reversed";
    public static final String AUDITED = "audit.recorded";

    /** What a webhook gets that was given no types by a release before 0.5. */
    public static final List<String> BEFORE_0_5 = List.of(
            "checkout.requires_action",
            "checkout.authenticated",
            "checkout.completed",
            "checkout.compensated",
            "leg.captured",
            "leg.declined",
            "leg.canceled",
            "refund.succeeded",
            "refund.failed",
            "payout.paid",
            "payout.failed",
            "payout.returned",
            "chargeback.booked",
            "chargeback.reversed",
            "capture.failed",
            "refund.returned",
            "fee.booked",
            "bank_transfer.booked",
            "break.opened",
            "break.resolved",
            "funds.released");

    public static final List<String> BEFORE_0_7 = Stream.concat(
                    BEFORE_0_5.stream(), Stream.of(AUTHORIZED, ADJUSTED, RUN_FINISHED))
            .toList();

    private static final List<String> OF_APPROVALS =
            Stream.of(Approval.Status.values()).map(EventTypes::of).toList();

    public static final List<String> ALL = Stream.of(
                    BEFORE_0_7,
                    List.of(
                            HOLD_PLACED,
                            HOLD_RELEASED,
                            AUDITED,
                            DECLINED,
                            SETTINGS_CHANGED,
                            DEBT_REPAID,
                            DEBT_WRITTEN_OFF,
                            FEE_REVERSED),
                    OF_APPROVALS)
            .flatMap(List::stream)
            .toList();

    private EventTypes() {}

    public static String of(Approval.Status status) {
        return "approval." + (status == Approval.Status.AWAITING_APPROVAL ? "requested" : Json.name(status));
    }

    /** Those that every node of a cluster at this level knows. */
    public static List<String> at(FeatureLevel level) {
        return level.atLeast(FeatureLevel.V0_7) ? ALL : level.atLeast(FeatureLevel.V0_5) ? BEFORE_0_7 : BEFORE_0_5;
    }

    /** Whether a kind of record can give this type. A reader that wants none of a kind's types needn't read its values. */
    static boolean canGive(int kind, String type) {
        return switch (type) {
            case "checkout.requires_action", "checkout.authenticated", DECLINED -> kind == Stored.CHALLENGE_STEP;
            case AUTHORIZED -> kind == Stored.NEW_HOLD || kind == Stored.CHALLENGE_STEP;
            case "checkout.completed", "checkout.compensated" -> kind == Stored.CHECKOUT;
            case "leg.captured", "leg.declined", "leg.canceled" -> kind == Stored.ENDED_LEG;
            case "refund.succeeded", "refund.failed" -> kind == Stored.REFUND;
            case "payout.paid", "payout.failed", "payout.returned" -> kind == Stored.PAYOUT;
            case "break.opened", "break.resolved" -> kind == Stored.BREAK;
            case "funds.released" -> kind == Stored.RELEASED_FUNDS || kind == Stored.RELEASE_EVENT;
            case ADJUSTED, RUN_FINISHED, HOLD_PLACED, HOLD_RELEASED -> kind == Stored.FILED;
            case SETTINGS_CHANGED -> kind == Stored.SELLER_SETTINGS;
            case DEBT_REPAID, DEBT_WRITTEN_OFF -> kind == Stored.DEBT_SETTLEMENT;
            case AUDITED -> kind == Stored.ACT;
            default ->
                OF_APPROVALS.contains(type)
                        ? kind == Stored.APPROVAL
                        : kind == Stored.LATE_FACT || kind == Stored.LATE_FACT_EVENT;
        };
    }
}

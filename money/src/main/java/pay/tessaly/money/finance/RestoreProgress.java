package pay.tessaly.money.finance;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * How far the restore has come that brings a ledger shard's lost entries back. They return in another order than they first had, so a rule
 * that depends on a balance must know of it. Since V0_8.
 *
 * @param backupAtMs names the restore, also across a take-over that loses nothing
 */
public record RestoreProgress(long backupAtMs, Stage stage) implements Encodable {
    public static final RestoreProgress NONE = new RestoreProgress(0, Stage.LIVE);

    public enum Stage {
        /** An operator repeats the lost changes, and no payment has come back yet. */
        STANDBY,
        /** Whatever is posted was posted by the lost cluster too. */
        REPLAYING,
        /** New payments are made, beside the lost refunds and payouts that the provider's list names. */
        AWAITING_LIST,
        /** Payouts are open, and a client may still send an old request again. */
        SEARCHING,
        LIVE;

        private static final List<Stage> ALL = List.of(values());
    }

    public boolean isBeforeResume() {
        return stage.compareTo(Stage.AWAITING_LIST) < 0;
    }

    /** From then on, only a refund that says so is a lost one. */
    boolean mayBringDebits() {
        return stage.compareTo(Stage.SEARCHING) < 0;
    }

    boolean isUnderWay() {
        return stage != Stage.LIVE;
    }

    /** A leader's word may be out of date, so one restore never goes back. */
    public RestoreProgress after(RestoreProgress told) {
        if (told.isUnderWay() && told.backupAtMs != backupAtMs) {
            return told;
        }
        return told.stage.compareTo(stage) > 0 ? new RestoreProgress(backupAtMs, told.stage) : this;
    }

    @Override
    public void write(Encoder out) {
        out.number(backupAtMs).choice(stage);
    }

    static RestoreProgress read(Decoder in) {
        return new RestoreProgress(in.number(), in.choice(Stage.ALL));
    }
}

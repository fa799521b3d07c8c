package pay.tessaly.engine.shard;

import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.saga.Saga;

/** The kinds of new work that an operator can pause. Work that was accepted before goes on to its end. */
public enum Intake {
    CHECKOUTS,
    REFUNDS,
    PAYOUTS;

    /** Set while new payouts wait for an operator's answers after a restore. */
    public static final Setting<Boolean> PAYOUT_GATE = Setting.flag("restore-payouts", "wait");

    @SuppressWarnings("ImmutableEnumChecker") // A setting is immutable.
    private final Setting<Pause> pause =
            Setting.of("paused/" + Json.name(this), Pause::parse, Pause::text).withDefault(Pause.NONE);

    public Setting<Pause> pause() {
        return pause;
    }

    public boolean isPaused(Placement placement) {
        return pause.isSetIn(placement)
                || StandbySetting.isOn(placement)
                || awaitsStore(placement)
                || awaitsOperator(placement);
    }

    public boolean isPausedByRestore(Placement placement) {
        return pause.in(placement).byRestore();
    }

    public boolean awaitsOperator(Placement placement) {
        return this == PAYOUTS && PAYOUT_GATE.in(placement);
    }

    /** Whether it waits for the archive's store to record that nothing else does. */
    public boolean awaitsStore(Placement placement) {
        return this != CHECKOUTS && ArchiveMove.holdsTransfers(placement);
    }

    public static Intake of(Shard shard, String sagaKey) {
        if (shard.kind().equals(ShardKinds.LEDGER)) {
            return PAYOUTS;
        }
        return Saga.hasOwner(sagaKey) ? REFUNDS : CHECKOUTS;
    }
}

package pay.tessaly.server.shard;

import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.server.json.Json;

/** The kinds of new work that an operator can pause. Work that was accepted before goes on to its end. */
public enum Intake {
    CHECKOUTS,
    REFUNDS,
    PAYOUTS;

    private final String setting = "paused/" + Json.name(this);

    public String setting() {
        return setting;
    }

    public boolean isPaused(Placement placement) {
        return placement.settings().containsKey(setting);
    }

    static Intake of(Shard shard, String sagaKey) {
        if (shard.kind().equals(Kinds.LEDGER)) {
            return PAYOUTS;
        }
        return Saga.hasOwner(sagaKey) ? REFUNDS : CHECKOUTS;
    }
}

package pay.tessaly.money.saga;

/** What committed commands ask of the outside world. Only a shard's leader listens. */
public interface Effects {
    Effects NONE = new Effects() {};

    /** If not, a call needn't be described, which would decode its saga's texts. */
    default boolean areWanted() {
        return this != NONE;
    }

    default void opened(GatewayCall call) {}

    default void settled(OperationRef ref) {}

    /** The next attempt at this open call would be for another amount, so this one had better not be sent. */
    default void outdated(OperationRef ref) {}

    default void changed(Saga saga) {}

    /** The outbox has new entries for this ledger shard. */
    default void queued(int ledgerShard) {}
}

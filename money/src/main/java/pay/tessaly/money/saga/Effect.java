package pay.tessaly.money.saga;

/** One thing that a committed command asks of the outside world. A new leader works them all out again from the state. */
public sealed interface Effect {
    /** The shard's feature level has risen. */
    record Upgraded() implements Effect {}

    /** The shard has given half of its ids to a child, or has taken over its own from its parent. */
    record IdsMoved(boolean tookOver) implements Effect {}

    /** All the others. */
    sealed interface OnSagas extends Effect {}

    record CallOpened(GatewayCall call) implements OnSagas {}

    /** All of a checkout's captures have opened, and its leader or an earlier one may have sent them already. */
    record CapturesOpened(Saga checkout) implements OnSagas {}

    record CallSettled(OperationRef ref) implements OnSagas {}

    /** The next attempt at this open call would be for another amount, so this one had better not be sent. */
    record CallOutdated(OperationRef ref) implements OnSagas {}

    record SagaChanged(Saga saga) implements OnSagas {}

    /** A saga that had ended reads differently, as after a refund or a late fact. */
    record SagaRestated(String key) implements OnSagas {}

    /** The outbox has new entries. */
    record EntriesQueued() implements OnSagas {}
}

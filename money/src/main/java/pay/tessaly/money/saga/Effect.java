package pay.tessaly.money.saga;

/** One thing that a committed command asks of the outside world. A new leader works them all out again from the state. */
public sealed interface Effect {
    record CallOpened(GatewayCall call) implements Effect {}

    /** All of a checkout's captures have opened, and its leader or an earlier one may have sent them already. */
    record CapturesOpened(Saga checkout) implements Effect {}

    record CallSettled(OperationRef ref) implements Effect {}

    /** The next attempt at this open call would be for another amount, so this one had better not be sent. */
    record CallOutdated(OperationRef ref) implements Effect {}

    record SagaChanged(Saga saga) implements Effect {}

    /** The outbox has new entries. */
    record EntriesQueued() implements Effect {}
}

package pay.tessaly.cluster.replica;

import java.util.function.Supplier;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.LogPosition;

/**
 * A look inside one loaded replica, to compare it with its peers. It is good only until the reactor's next task.
 *
 * @param leased whether it may make any gateway call
 * @param leasedForNewWork whether it may at least make those of its own new checkouts
 * @param machine the state as of {@code applied}
 * @param lagging the state machine as it is, which on a follower may be before {@code applied}
 */
public record Inspection(
        int term,
        boolean leading,
        boolean leased,
        boolean leasedForNewWork,
        LogPosition applied,
        Encodable machine,
        Supplier<ShardHistory> historySource,
        StateMachine lagging) {
    /** As of {@code applied}. For this or the machine a follower that lags catches up, and stops if it meets damage. */
    public ShardHistory history() {
        return historySource.get();
    }
}

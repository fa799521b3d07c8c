package pay.tessaly.cluster.statemachine;

import java.util.List;
import java.util.Optional;
import pay.tessaly.base.ShardHistory;

/** Looks for proof of which replica is wrong, where two have applied one log to one history and have then written other records. */
@FunctionalInterface
public interface Arbiter {
    /**
     * Both lists start where the histories part, and may end anywhere.
     *
     * @param isAll whether the suspect's records are all that it has written, though it has applied as much of the log as the witness
     * @return what the witness's records prove the suspect to have left out, in words for an operator
     */
    Optional<String> omission(List<ShardHistory.Item> witness, List<ShardHistory.Item> suspect, boolean isAll);
}

package pay.tessaly.engine.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.money.saga.OperationRef;

/** Finds the terms of the lost refunds that are booked from their rows. The feed has no metadata, so each takes a search. */
final class LostTerms {
    private static final long AGAIN_MS = 1000;

    private record Lost(OperationRef ref, String operation) {}

    private final Leader leader;
    private final Searches searches;
    private final Set<Lost> asked = new HashSet<>();
    private final Map<Lost, String> found = new HashMap<>();

    LostTerms(Leader leader, Searches searches) {
        this.leader = leader;
        this.searches = searches;
    }

    /** Empty if the gateway has none. Null while it is being asked, which the first call starts. */
    @Nullable
    String of(OperationRef ref, String operation) {
        Lost lost = new Lost(ref, operation);
        if (asked.add(lost)) {
            search(lost);
        }
        return found.get(lost);
    }

    private void search(Lost lost) {
        searches.find(lost.ref, () -> true, result -> {
            Optional<String> terms = result.operations().stream()
                    .filter(each -> each.id().equals(lost.operation))
                    .map(GatewayOperation::reason)
                    .findFirst();
            if (terms.isPresent() || result.isFinal()) {
                found.put(lost, terms.orElse(""));
            } else {
                leader.later(AGAIN_MS, () -> search(lost));
            }
        });
    }
}

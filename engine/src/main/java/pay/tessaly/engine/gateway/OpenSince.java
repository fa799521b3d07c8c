package pay.tessaly.engine.gateway;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/** A set of open calls that knows its oldest without visiting any. */
final class OpenSince {
    private final Set<InFlightCall> calls = new HashSet<>();

    /** How many of them were opened at each time of day. */
    private final TreeMap<Long, Integer> bySinceMs = new TreeMap<>();

    void set(InFlightCall call, boolean isMember) {
        if (isMember && calls.add(call)) {
            bySinceMs.merge(call.call().sinceMs(), 1, Integer::sum);
        } else if (!isMember && calls.remove(call)) {
            bySinceMs.computeIfPresent(call.call().sinceMs(), (_, count) -> count == 1 ? null : count - 1);
        }
    }

    int size() {
        return calls.size();
    }

    long oldestAgeMs(long wallMs) {
        return bySinceMs.isEmpty() ? 0 : Math.max(0, wallMs - bySinceMs.firstKey());
    }
}

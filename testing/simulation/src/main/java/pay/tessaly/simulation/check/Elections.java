package pay.tessaly.simulation.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.World;

/** When each leader was elected, on the simulation's clock. It watches a shard from the first leader that it is told of. */
final class Elections {
    private static final long LOOK_EVERY_MS = 10;

    private final World world;
    private final Map<Integer, NavigableMap<Integer, Long>> electedMs = new HashMap<>();
    private boolean isLooking;
    private long lookedMs;

    Elections(World world) {
        this.world = world;
    }

    /** An election counts from the last look that didn't see it. */
    void noteLeader(int shard, int term) {
        if (!isLooking) {
            isLooking = true;
            lookedMs = world.time().nowMs();
            world.time().afterMs(LOOK_EVERY_MS, this::look);
        }
        electedMs.computeIfAbsent(shard, _ -> new TreeMap<>()).putIfAbsent(term, lookedMs);
    }

    /** Empty while no later term has had a leader. */
    OptionalLong deposedAtMs(Canaries.Term term) {
        return electedMs
                .getOrDefault(term.shard(), Collections.emptyNavigableMap())
                .tailMap(term.number(), false)
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .min();
    }

    private void look() {
        for (Machine machine : world.machines()) {
            for (int shard : electedMs.keySet()) {
                Inspection replica = machine.inspect(shard);
                if (replica != null && replica.leading()) {
                    noteLeader(shard, replica.term());
                }
            }
        }
        lookedMs = world.time().nowMs();
        // Some runs switch all nodes off for days.
        isLooking = world.machines().stream().anyMatch(Machine::isUp);
        if (isLooking) {
            world.time().afterMs(LOOK_EVERY_MS, this::look);
        }
    }
}

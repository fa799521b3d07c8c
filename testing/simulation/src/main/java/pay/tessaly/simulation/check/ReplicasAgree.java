package pay.tessaly.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Replicas that have applied the same entry have the same state, whether they got there live, by a replay or by a
 * copy. In the end every assignment has caught up, with the same history.
 */
public final class ReplicasAgree implements Scenario {
    private record Point(int shard, long index) {}

    private record State(int term, long historyEnd, int imageHash) {}

    private final World world;
    private final Map<Point, State> seen = new HashMap<>();

    public ReplicasAgree(World world) {
        this.world = world;
        world.time().repeat(500, world::isFaulty, () -> sample(world.anyMachine()));
    }

    /** Compares each of its replicas with what any has had at the same entry. A wrong state may soon be replaced by a copy. */
    public void sample(Machine machine) {
        if (machine.isUp()) {
            machine.node().view().replicas().keySet().forEach(shard -> sample(machine, shard));
        }
    }

    private @Nullable Inspection sample(Machine machine, int shard) {
        Inspection replica = machine.inspect(shard);
        if (replica != null) {
            Point point = new Point(shard, replica.applied().index());
            State state = new State(
                    replica.applied().term(),
                    replica.history().end(),
                    Arrays.hashCode(replica.machine().toBytes()));
            if (machine.inspect(shard) == null) {
                // It met damage as it caught up.
                return null;
            }
            State earlier = seen.computeIfAbsent(point, _ -> state);
            Violation.unless(
                    state.equals(earlier), "%s has %s at %s, where there was %s", machine, state, point, earlier);
        }
        return replica;
    }

    @Override
    public void inspect() {
        Set<Integer> unsettled = new TreeSet<>();
        world.placement().orElseThrow().shards().forEach(shard -> unsettled.add(shard.id()));
        boolean settled = world.time()
                .passUntil(
                        () -> {
                            Placement placement = world.placement().orElseThrow();
                            unsettled.removeIf(shard -> assignmentsAgree(placement.shard(shard)));
                            return unsettled.isEmpty();
                        },
                        60_000);
        Violation.unless(settled, "the replicas of %s never caught up: %s", unsettled, world);
    }

    private boolean assignmentsAgree(Shard shard) {
        Set<Long> indexes = new HashSet<>();
        Set<Long> histories = new HashSet<>();
        // Each look gets only one outline further in an evicted history, so all replicas fetch at once.
        boolean isFetching = false;
        for (Shard.ReplicaAssignment assignment : shard.assignments()) {
            Machine machine = world.machine(assignment.node());
            Inspection replica = sample(machine, shard.id());
            ReplicaStatus status =
                    replica == null ? null : machine.node().view().replicas().get(shard.id());
            if (replica == null || status == null || status.state() != ReplicaStatus.State.CURRENT) {
                return false;
            }
            indexes.add(replica.applied().index());
            isFetching |=
                    !machine.disk().isDamaged() && Evicted.interrupts(() -> histories.add(checksum(replica.history())));
        }
        if (isFetching) {
            return false;
        }
        Violation.unless(indexes.size() > 1 || histories.size() <= 1, "the histories of shard %d differ", shard.id());
        return indexes.size() == 1;
    }

    private static long checksum(ShardHistory history) {
        CRC32C sum = new CRC32C();
        // It goes on past evicted records, so that they are fetched side by side.
        List<Evicted> unfetched = new ArrayList<>();
        boolean readable = history.scan(0, item -> {
            sum.update(item.key().getBytes(UTF_8));
            try {
                sum.update(item.value().rest());
            } catch (Evicted evicted) {
                unfetched.add(evicted);
            }
            return true;
        });
        if (!unfetched.isEmpty()) {
            throw unfetched.getFirst();
        }
        return readable ? sum.getValue() : -1;
    }
}
